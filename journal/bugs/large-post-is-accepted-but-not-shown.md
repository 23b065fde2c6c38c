# A host accepted a post that no view shows

## Found by

A model-run reading of the code.

## How it showed

A valid post above 64 KiB, as a long alt text makes it, was acknowledged and appeared nowhere.

## Cause

Views bound the records that they render, to bound a page. Hosts checked only the lexicon and the limit of 1,000,000 bytes.

## Fix

Validation refuses a post, profile, list, starter pack or feed generator above 64 KiB, and names the limit.

## Cost

Such a record needs `validate: false`. One that another host signed is still stored and not shown.

## Tests

`TestRecordThatAViewWouldNotShowIsRefused`.
