# `mumble up` moved nodes to machines without their data

**Found by** an independent, model-run test of operations.

**Symptom.** A network resumed with one more machine or host. A host then denied its accounts, or a view showed a post that it had taken down.

**Cause.** Nodes take the machines in turn, and `network.yaml` kept only their ports.

**Fix.** It also keeps the machine of each stateful node, and a plan that changes one is refused. Keeping the former machine would not do: a new machine lacks that file, and would derive another plan.
An earlier release recorded no machine, so the first start after the upgrade compares the plan with the data directories on its machine.

**Cost.** A network grows only through `placement`. A new machine still starts its share, without the others.

**Tests.** `TestPlanKeepsStatefulNodesOnTheirMachines`, `TestPlanWithoutRecordedMachinesMustAgreeWithTheLocalData`.
