//go:build cgo

package signing

/*
#include <string.h>

// From secp256k1.h. The library is linked with github.com/ethereum/go-ethereum/crypto/secp256k1, whose Go API takes no nonce.
typedef struct secp256k1_context_struct secp256k1_context;
typedef struct { unsigned char data[64]; } secp256k1_ecdsa_signature;
typedef int (*secp256k1_nonce_function)(unsigned char *, const unsigned char *, const unsigned char *, const unsigned char *, void *, unsigned int);
extern const secp256k1_nonce_function secp256k1_nonce_function_rfc6979;
secp256k1_context *secp256k1_context_create(unsigned int flags);
int secp256k1_ecdsa_sign(const secp256k1_context *, secp256k1_ecdsa_signature *, const unsigned char *digest, const unsigned char *scalar,
	secp256k1_nonce_function, const void *);
int secp256k1_ecdsa_signature_serialize_compact(const secp256k1_context *, unsigned char *, const secp256k1_ecdsa_signature *);

typedef struct { unsigned char digest[32], scalar[32], nonce[32]; } signing_input;
typedef struct { unsigned char signature[64]; int is_signed; } signing_output;

static secp256k1_context *create_context(void) {
	const unsigned int context_none = 1;
	return secp256k1_context_create(context_none);
}

// A later attempt follows a nonce that is out of range, with probability 2^-128.
static int get_nonce(unsigned char *nonce, const unsigned char *digest, const unsigned char *scalar, const unsigned char *algorithm,
	void *first_nonce, unsigned int attempt) {
	if (attempt > 0) {
		return secp256k1_nonce_function_rfc6979(nonce, digest, scalar, algorithm, NULL, attempt);
	}
	memcpy(nonce, first_nonce, 32);
	return 1;
}

static signing_output sign_digest(const secp256k1_context *context, signing_input input) {
	secp256k1_ecdsa_signature signature;
	signing_output output = {0};
	output.is_signed = secp256k1_ecdsa_sign(context, &signature, input.digest, input.scalar, get_nonce, input.nonce) &&
		secp256k1_ecdsa_signature_serialize_compact(context, output.signature, &signature);
	return output;
}
*/
import "C"

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"unsafe"

	"gitlab.com/yawning/secp256k1-voi"
)

var signingContext = C.create_context()

// signK256 returns the same signature as libsecp256k1 alone, whose portable SHA-256 spends a fifth of the time on the nonce.
func signK256(scalar, digest []byte) ([]byte, error) {
	var input C.signing_input
	*viewBytes32(&input.digest), *viewBytes32(&input.scalar) = [32]byte(digest), [32]byte(scalar)
	*viewBytes32(&input.nonce) = computeNonce([32]byte(scalar), [32]byte(digest))
	output := C.sign_digest(signingContext, input)
	if output.is_signed == 0 {
		return nil, errors.New("the K-256 scalar is not between 1 and the curve order")
	}
	return bytes.Clone((*[SignatureSize]byte)(unsafe.Pointer(&output.signature))[:]), nil
}

func viewBytes32(array *[32]C.uchar) *[32]byte { return (*[32]byte)(unsafe.Pointer(array)) }

// computeNonce returns the first candidate of RFC 6979, section 3.2, in constant time.
func computeNonce(scalar, digest [32]byte) [32]byte {
	var reduced secp256k1.Scalar
	reduced.SetBytes(&digest)
	var key, value [32]byte
	for index := range value {
		value[index] = 1
	}
	var seed [97]byte // The value, a separator, the scalar and the reduced digest.
	copy(seed[33:], scalar[:])
	copy(seed[65:], reduced.Bytes())
	for separator := range byte(2) {
		copy(seed[:], value[:])
		seed[32] = separator
		key = computeHMAC(key, seed[:])
		value = computeHMAC(key, value[:])
	}
	return computeHMAC(key, value[:])
}

// computeHMAC is HMAC-SHA-256 without the five allocations of crypto/hmac for each key.
func computeHMAC(key [32]byte, message []byte) [32]byte {
	const innerPad, outerPad = 0x36, 0x5c
	hashPadded := func(pad byte, content []byte) [32]byte {
		var buffer [3 * sha256.BlockSize]byte
		copy(buffer[:], key[:])
		for index := range sha256.BlockSize {
			buffer[index] ^= pad
		}
		return sha256.Sum256(append(buffer[:sha256.BlockSize], content...))
	}
	inner := hashPadded(innerPad, message)
	return hashPadded(outerPad, inner[:])
}
