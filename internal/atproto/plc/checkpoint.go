package plc

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	checkpointKeyName = "mumble-directory"
	// maxTreeSize keeps the index arithmetic of package tlog from overflowing.
	maxTreeSize     = 1 << 53
	challengePrefix = "head-after "
)

// Checkpoint is a directory's signed statement that the first N entries of its log have the root Hash. Its text is
// a signed note of the lines Key, N, Hash and, if there is a Challenge, "head-after" with it. The signature of
// every Checkpoint other than the zero value has been verified against its own Key; the caller checks that Key.
type Checkpoint struct {
	tlog.Tree
	Key string // A verifier key of package note.
	// Challenge, unless zero, adds the statement that the log had exactly N entries at some time after the
	// directory received this value.
	Challenge tlog.Hash

	text string
}

// Defined reports whether c is not the zero value.
func (c Checkpoint) Defined() bool {
	return c.text != ""
}

// MarshalText returns the signed note.
func (c Checkpoint) MarshalText() ([]byte, error) {
	return []byte(c.text), nil
}

// UnmarshalText parses a signed note and verifies its signature.
func (c *Checkpoint) UnmarshalText(text []byte) error {
	key, _, _ := strings.Cut(string(text), "\n")
	verifier, err := note.NewVerifier(key)
	if err != nil {
		return fmt.Errorf("checkpoint key %.100q: %w", key, err)
	}
	if verifier.Name() != checkpointKeyName {
		return fmt.Errorf("checkpoint key has the name %.100q, expected %q", verifier.Name(), checkpointKeyName)
	}
	opened, err := note.Open(text, note.VerifierList(verifier))
	if err != nil {
		return fmt.Errorf("checkpoint of %s: %w", key, err)
	}
	parsed, lines := Checkpoint{Key: key, text: string(text)}, append(strings.Split(opened.Text, "\n"), "", "")
	// A line that does not parse leaves a value that formats differently.
	parsed.N, _ = strconv.ParseInt(lines[1], 10, 64)
	parsed.Hash, _ = tlog.ParseHash(lines[2])
	parsed.Challenge, _ = tlog.ParseHash(strings.TrimPrefix(lines[3], challengePrefix))
	if parsed.N < 0 || parsed.N > maxTreeSize || parsed.formatBody() != opened.Text || len(opened.UnverifiedSigs) > 0 {
		return fmt.Errorf("checkpoint %.300q does not consist of a key, a size, a root hash and one signature", text)
	}
	*c = parsed
	return nil
}

func (c Checkpoint) formatBody() string {
	body := fmt.Sprintf("%s\n%d\n%s\n", c.Key, c.N, c.Hash)
	if c.Challenge != (tlog.Hash{}) {
		body += challengePrefix + c.Challenge.String() + "\n"
	}
	return body
}

// DeriveChallenge returns a value that cannot have existed before c was signed.
func (c Checkpoint) DeriveChallenge() tlog.Hash {
	return tlog.RecordHash([]byte(c.text))
}

// CheckpointSigner holds a directory's private key.
type CheckpointSigner struct {
	Key  string // The public key, as in Checkpoint.
	Seed string // The private key.

	signer note.Signer
}

// GenerateCheckpointSeed returns a new private key.
func GenerateCheckpointSeed() string {
	seed := make([]byte, ed25519.SeedSize)
	_, _ = rand.Read(seed) // It never fails.
	return hex.EncodeToString(seed)
}

// NewCheckpointSigner parses a private key, which is an Ed25519 seed in hexadecimal.
func NewCheckpointSigner(seed string) (*CheckpointSigner, error) {
	decoded, err := hex.DecodeString(seed)
	if err != nil || len(decoded) != ed25519.SeedSize {
		return nil, fmt.Errorf("a checkpoint key consists of %d hexadecimal digits", 2*ed25519.SeedSize)
	}
	privateKey, publicKey, err := note.GenerateKey(strings.NewReader(string(decoded)), checkpointKeyName)
	if err != nil {
		return nil, err
	}
	signer, err := note.NewSigner(privateKey)
	return &CheckpointSigner{Key: publicKey, Seed: hex.EncodeToString(decoded), signer: signer}, err
}

// Sign returns the checkpoint of tree. challenge may be zero.
func (s *CheckpointSigner) Sign(tree tlog.Tree, challenge tlog.Hash) (Checkpoint, error) {
	checkpoint := Checkpoint{Tree: tree, Key: s.Key, Challenge: challenge}
	text, err := note.Sign(&note.Note{Text: checkpoint.formatBody()}, s.signer)
	checkpoint.text = string(text)
	return checkpoint, err
}

// FetchCheckpoint returns the checkpoint of the directory's whole log, signed after it received challenge.
func (c Client) FetchCheckpoint(ctx context.Context, challenge tlog.Hash) (checkpoint Checkpoint, err error) {
	body, _, err := c.send(ctx, http.MethodGet, "/checkpoint?challenge="+url.QueryEscape(challenge.String()), nil)
	if err == nil {
		err = checkpoint.UnmarshalText(body)
	}
	if err == nil && checkpoint.Challenge != challenge {
		err = fmt.Errorf("the checkpoint of %s has the challenge %s, expected %s", c.BaseURL, checkpoint.Challenge, challenge)
	}
	return checkpoint, err
}

// ParseChallenge returns the challenge of a request that FetchCheckpoint has sent, or zero if it has none.
func ParseChallenge(r *http.Request) (challenge tlog.Hash, err error) {
	if text := r.URL.Query().Get("challenge"); text != "" {
		if challenge, err = tlog.ParseHash(text); err != nil {
			return challenge, xrpc.InvalidRequest("challenge is %.100q, expected %d bytes in base64", text, tlog.HashSize)
		}
	}
	return challenge, nil
}

// Write sends c as the response to FetchCheckpoint.
func (c Checkpoint) Write(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	_, _ = io.WriteString(w, c.text) // A failure means that the client has gone.
}

// ExchangeCheckpoints shows own to a copy of the log, and returns the copy's latest checkpoint.
func (c Client) ExchangeCheckpoints(ctx context.Context, own Checkpoint) (peer Checkpoint, err error) {
	err = c.callJSON(ctx, "/checkpoint", own, &peer)
	return peer, err
}

// FetchFrontier returns the frontier of the log's first size entries. A checkpoint must confirm it.
func (c Client) FetchFrontier(ctx context.Context, size int64) (frontier Frontier, err error) {
	if err := c.callJSON(ctx, fmt.Sprintf("/checkpoint/frontier?size=%d", size), nil, &frontier); err != nil {
		return Frontier{}, err
	}
	return frontier, frontier.validate(size)
}

// callJSON sends a POST request if input is not nil, and otherwise a GET request.
func (c Client) callJSON(ctx context.Context, path string, input, output any) (err error) {
	method, body := http.MethodGet, []byte(nil)
	if input != nil {
		method = http.MethodPost
		if body, err = json.Marshal(input); err != nil {
			return err
		}
	}
	if body, _, err = c.send(ctx, method, path, body); err != nil || output == nil {
		return err
	}
	if err := json.Unmarshal(body, output); err != nil {
		return fmt.Errorf("decode the response of %s%s: %w", c.BaseURL, path, err)
	}
	return nil
}
