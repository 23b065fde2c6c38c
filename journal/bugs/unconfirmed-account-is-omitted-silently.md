# Lists omitted unconfirmed accounts without saying so

**Found by** an independent, model-run check of a recorded history.

**Symptom.** After a view's reboot with one host down, followers, likes, reposts, notifications and the reposts in a timeline lacked that host's accounts, with
status 200 and no `Mumble-Incomplete`.

**Cause.** Only an omitted post set the header.

**Fix.** `Builder.IsShown`, which all lists use, marks the response when it hides an unknown account.

**Cost.** None.

**Test.** `TestListThatOmitsAnUnconfirmedAccountIsIncomplete`.
