# A few requests blocked everyone's writes or sign-ins at a follower

**Found by:** independent, model-run tests of access control and of hosts.

**Symptom:** Twenty requests of one account, waiting for its lock with unread bodies, stopped all writes through a follower. 130 anonymous requests
without bodies made it refuse every sign-in as overload.

**Cause:** All forwarded requests share one HTTP/2 connection, whose window of 3.75 MiB the unread bodies filled. The follower's window counted all
anonymous clients as one caller, and a client's own delay as the leader's. The account's lock was taken before the body was read.

**Fix:** A follower reads a body of up to 64 KiB before it forwards anything. The connection's window is 1 GiB, and the follower bounds the larger
bodies in progress to half of that, by aborting the most stalled. Anonymous callers are told apart by address, and only the time since the body's last
byte counts toward overload. Identity methods read their body before the lock.

**Rejected or failed:** Reading before the lock alone leaves other waits with unread bodies, such as the resolution of a proxied service. A tunnel for
each large body would bring back a handshake per request.

**Cost:** net/http documents connection windows only up to 4 MiB, but accepts more; the first test fails if that changes. A leader can buffer up to
256 KiB for each upload that it has not read yet.

**Test:** `TestUnreadBodiesDelayNoOtherForwardedRequest`, `TestWithheldBodyOccupiesNothingOnTheLeader`, `TestWithheldBodyHoldsNoLock`.
