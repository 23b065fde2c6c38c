# The benchmark counted marked omissions as wrong answers

**Found by** an independent, model-run check of the promises. With two hosts of which one was down for 20 s, a view with an old disk gave 131 "wrong answers", and one with an empty disk 138.

**Cause.** The view omits the accounts that it cannot confirm, and says so in `Mumble-Incomplete: records`. The check of a response read that header only for accounts that move.

**Fix.** In a workload with faults, a response with that mark may lack any record, and may show an account without a revision. Every other check still applies to it.
The report counts such responses in `responses_checked_with_omissions`. Without faults an omission stays wrong, marked or not. Both cases then had no wrong answer.

**Cost.** Under faults, the benchmark does not notice a view that omits and marks more than it must, except through that count.

**Test.** `TestCheckResponseFindsPlantedErrors` checks each planted error with the mark too.
