# A compressed upload was stored compressed

**Found by** a model's reading of the code, and then shown by the test below.

**Symptom.** `uploadBlob` with `Content-Encoding: gzip` succeeded, and `getBlob` returned the gzip data as the file.

**Cause.** The header was ignored.

**Fix.** The host decodes gzip, within the blob's size limit, and refuses any other encoding.

**Test.** `TestCompressedUploadIsStoredDecoded`.
