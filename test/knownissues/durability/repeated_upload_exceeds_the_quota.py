#!/usr/bin/env python3
"""An account whose free quota is below the size of a blob cannot repair that blob, because the upload counts it twice.

Trigger: the archive loses the object of a blob of 600 KiB, of an account with a quota of 1 MiB. The owner uploads the blob again, as the error says.
Expected: 200, since the account's blobs still take 600 KiB afterwards, and getBlob serves the blob.
Got: 403 StorageQuotaExceeded, and the blob stays lost. The retry of an upload whose response was lost gets the same 403, although the blob is stored.
Cause: internal/host/blobs/upload.go:115 and :182 add the size of the body to the usage before the CID is known; only publishBlob exempts a stored blob.
"""
from support import *

directory = start_node("directory")
store = ObjectStore()
host = start_node("host", directory, arguments=ARCHIVE_ARGUMENTS + ["--account-storage-bytes", "10MiB" if IS_CONTROL else "1MiB"])
alice, content = Account(host, "alice"), os.urandom(600 << 10)
upload_blob = lambda: host.call_method("com.atproto.repo.uploadBlob", content, alice.token, {"Content-Type": "application/octet-stream"})
blob = require_success(upload_blob())["blob"]
require_success(alice.create_record("test.mumble.file", file=blob))
download_blob = lambda: host.call_method("com.atproto.sync.getBlob", did=alice.did, cid=blob["ref"]["$link"])
with store.lock:
    store.objects = {key: stored for key, stored in store.objects.items() if "/blobs/" not in key}
require_setup(download_blob().body.get("error") == "BlobNotFound", "the blob is not lost")
print("second upload:", upload_blob())
exit_with_verdict(download_blob().content != content, "another upload did not repair the blob")
