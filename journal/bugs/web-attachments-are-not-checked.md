# An animation became a still image silently, and a text file became a video

**Found by** an independent, model-run test of the web client in Chromium.

**Symptom.** An animated GIF was published as a JPEG, and any file named `.mp4` as a video.

**Cause.** The client trusted the type that the browser derives from the name, and never counted frames.

**Fix.** A video needs a video track and complete boxes. Playing it was rejected as a check, because a browser can lack a codec that others have. An animation has a notice beside its preview. It stays a still image, because a view serves only the first frame of any image.

**Cost.** None.

**Test.** "a draft whose upload has failed is not said to be published, and its files are checked" in `test/browser/messages.test.js`.
