# Each window of a search parsed every record that arrived during the read

Found by a model-run reading of the fixes of [search windows](../decisions/search-windows.md), and then measured.

## How it showed

A read's work must not depend on the write rate. With 1,000 unrelated posts between a window's answer and its response, one search took 2.1 to 2.7 ms more
of one processor, and 16 concurrent ones 47 to 50 ms (`BenchmarkSearchBesideWrites`). So slower searches made more work, most of all during an import.

## Cause

To find the matches that its windows lacked, a search evaluated its filter on each new record, once for each window.

## Fix

The first search that needs a batch of changes extracts its terms, with the index's own function, and keeps them with the snapshot. All windows and searches look up their
terms there. A node so parses a record at most once, and not at all while nobody searches.

## Cost

The 16 searches take 7.7 to 8.5 ms. A single search of one window is slower, 5.4 to 5.6 ms, because all terms are extracted: at 800 posts a second, that is 0.4% of its duration.
Each search still makes one lookup for each batch, and evaluates the new records that have its terms. Extracting when the feed applies a batch would free the first search too,
but would cost every query node a quarter of a processor during an import of 50,000 posts a second, on the path of freshness.

## Test

`TestWindowsOfSearchesShareTheTermsOfNewRecords`.
