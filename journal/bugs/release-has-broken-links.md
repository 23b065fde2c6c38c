# The release had 345 broken links, and two steps of the manual failed

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** The manual in the release linked to the journal, tests and source, which it lacked. The command that unpacks a release failed beside an earlier one. The steps for systemd lacked `sudo` and `/etc/mumble`, and two sentences on earlier releases and two lines of `mumble restore` misled.

**Cause.** The links were checked only in a checkout, and the steps only in an empty directory.

**Fix.** The release has every tracked file. The steps name the release, and the sentences say what happens.

**Cost.** The release is 5 MB larger.

**Tests.** `TestReleaseArchive` checks the links of the unpacked manual.
