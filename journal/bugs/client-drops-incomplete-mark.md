# The Go client and `mumble timeline` dropped `Mumble-Incomplete`

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** `mumble timeline` printed "No posts" for a page that the view had marked as lacking a followed account.

**Cause.** `QueryView` decoded only the body.

**Fix.** Feeds and profiles have `Omissions`, and `QueryViewWithOmissions` returns it for any method. The command warns, and adds `incomplete` to its JSON.

**Tests.** `TestReadsReportTheOmissionsOfAView`, `TestTimelineReportsAnIncompletePage`.
