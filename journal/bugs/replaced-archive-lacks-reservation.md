# A relay reserved no numbers in a replaced archive

Found by an independent, model-run test of the operator's procedures.

## Symptom

After its archive was replaced and its disks were lost, a group continued below published numbers.

## Cause

A leader that continued its predecessor's numbers trusted the reservation on its disk.

## Fix

Each session reads the record once, and reserves again if the archive has less.

## Cost

One read for each new leader.

## Tests

`TestRelayGroupReservesItsNumbersInAReplacedArchive`.
