# A stranger's record made the official client reject whole responses

**Found by** an independent, model-run test of the clients (the first row). A model-run search found the others: it wrote about 3,500 mutations of
14 records to separate processes, and read 13 methods through `@atproto/api` after each. It also compared the view's validators with that library's.

**Symptom.** One reply, like or profile failed the victim's notifications, a thread or a page of search results.

| Cause | Fix |
|---|---|
| The client parses the `cid` of any map of exactly `cid` and `mimeType`. | The view adds `"$invalid": true` if that is no CID. `mumble audit` and the browser's verification allow for it. |
| Go accepts offsets such as `+24:00`, a decimal comma, and times after the year 9999. | Such a `createdAt` is omitted, or replaced with the sort time. |
| uniseg joins marks to control characters, and has Unicode 15, so truncated text had too many graphemes in Node.js. | Such a cluster counts as its code points. |
| The `$type` of a description's facet had a leading or second `#`, or began with `lex:`. | The facet is omitted. |
| Only the first subtag of a label definition's language was checked. | The definition is omitted unless it follows BCP 47. |

Both searches then found nothing. The first fix for graphemes covered only CR LF, and the comparison on longer strings showed the other control characters.

**Rejected.** Hiding such a record, as for `__proto__`, changes the indexes, which every view would have to rebuild.

**Cost.** A marked record does not hash to its CID, so the `audit` of an earlier release reports it. A label with such a datetime is ignored.
A client with a later version of Unicode than 17 may divide further clusters.

**Tests.** "a malformed record fails no response" in `TestMethodsOfTheOfficialApp`, `TestOnlyInvalidLegacyBlobsAreMarked`, `TestOnlyDatetimesThatClientsAcceptAreValid`,
`TestTruncatedTextIsWithinTheLimitOfEachUnicodeVersion`, `TestAuditAcceptsTheMarkOfAnInvalidLegacyBlob`.
