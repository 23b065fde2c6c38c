# Removing the SHA-256 assembly

Cryptographic code of our own should gain over 5% of a role's CPU time. The measurements in
[relay-cost-per-commit.md](relay-cost-per-commit.md) give 22.0 µs per checked commit with `crypto/sha256` and 19.2 with two
interleaved messages. That is 2.8 of a saturated relay's 75 µs, or 3.7%, and less for a view or at ordinary load. It was
not measured again.

The routine also needed batches: archives parsed together, key heights checked after the load that they guard, and
trees encoded in lockstep. All of that is removed with it. a0a58cd is the last commit that has it, and 4eca973 has the
variant with sixteen AVX-512 lanes.

The signature lanes stay: they save 22 µs with AVX2, and more with AVX-512.
