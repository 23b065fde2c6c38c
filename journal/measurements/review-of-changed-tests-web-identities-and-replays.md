# Review of the changed tests of web identities, replays and ranked searches

The commits 9de0b61d, b2a88115, 05a1aab6, 7b190d5b, 4a54b3e2, 75da0d18 and 9a85e246, checked by an independent model reviewer who wrote none of them. They delete no test and change no assertion.

| Test | Change | Verdict |
|---|---|---|
| The helper `updateHost` of the relay's tests | It keeps a given `Hostname`. | As strict. The default is the former value. |
