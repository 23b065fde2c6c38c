# Lists omitted a possible blocker without saying so

**Found by** an independent, model-run check of a recorded history.

**Symptom.** After a view's reboot with one host down, followers, likes and notifications lacked accounts of healthy hosts, with status 200 and no `Mumble-Incomplete`.

**Cause.** Those accounts block a list whose owner is unconfirmed, so they may block the viewer. Only posts that were omitted for this reason set the header.

**Fix.** `Builder.HasBlock`, which all lists use, marks the response.

**Cost.** None.

**Test.** `TestListThatOmitsAPossibleBlockerIsIncomplete`.
