package directory

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"golang.org/x/mod/sumdb/tlog"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/durable"
)

// KeyFileName is the file in each member's data directory that holds the private key of the checkpoints.
// It is for the operator to keep; the member itself uses the key in its replicated state.
const KeyFileName = "checkpoint-key"

var errUnsigned = xrpc.Unavailable("the directory signs its log only once every member has been upgraded")

// signCheckpoint returns the checkpoint of the first size entries, or the zero value if the directory has no key.
func (d *Directory) signCheckpoint(current state, size int64, challenge tlog.Hash) (plc.Checkpoint, error) {
	signer := d.machine.signer.Load()
	if signer == nil {
		return plc.Checkpoint{}, nil
	}
	if cached := d.lastCheckpoint.Load(); cached != nil && cached.N == size && cached.Challenge == challenge {
		return *cached, nil
	}
	root, err := tlog.TreeHash(size, current)
	if err != nil {
		return plc.Checkpoint{}, err
	}
	checkpoint, err := signer.Sign(tlog.Tree{N: size, Hash: root}, challenge)
	if err == nil {
		d.lastCheckpoint.Store(&checkpoint)
	}
	return checkpoint, err
}

// readSigned is readLatest for a request that needs the tree.
func (d *Directory) readSigned(ctx context.Context, read func(current state, headSeq int64) error) error {
	if d.FormatVersion() < signedLogVersion {
		return errUnsigned
	}
	return d.readLatest(ctx, func(current state) error {
		head, err := current.getHead()
		if err != nil {
			return err
		}
		return read(current, head.Seq)
	})
}

func (d *Directory) serveCheckpoint(w http.ResponseWriter, r *http.Request) error {
	challenge, err := plc.ParseChallenge(r)
	if err != nil {
		return err
	}
	return d.readSigned(r.Context(), func(current state, headSeq int64) error {
		checkpoint, err := d.signCheckpoint(current, headSeq, challenge)
		if err == nil {
			checkpoint.Write(w)
		}
		return err
	})
}

func (d *Directory) servePrefixProof(w http.ResponseWriter, r *http.Request) error {
	return d.readSigned(r.Context(), func(current state, headSeq int64) error {
		size, err := xrpc.ParseInteger("size", r.URL.Query().Get("size"), headSeq, 1, headSeq)
		if err != nil {
			return err
		}
		prefixSize, err := xrpc.ParseInteger("prefix", cmp.Or(r.URL.Query().Get("prefix"), "0"), 0, 1, size)
		if err != nil {
			return err
		}
		prefix, err := plc.ProvePrefix(prefixSize, size, current)
		if err != nil {
			return err
		}
		return xrpc.WriteJSON(w, prefix)
	})
}

func (d *Directory) serveFrontier(w http.ResponseWriter, r *http.Request) error {
	return d.readSigned(r.Context(), func(current state, headSeq int64) error {
		size, err := xrpc.ParseInteger("size", r.URL.Query().Get("size"), headSeq, 0, headSeq)
		if err != nil {
			return err
		}
		frontier, err := plc.ReadFrontier(size, current)
		if err != nil {
			return err
		}
		return xrpc.WriteJSON(w, frontier)
	})
}

// exportKey writes KeyFileName once the directory has a key. It fails if another key is configured.
func (d *Directory) exportKey(ctx context.Context) error {
	if d.pollUntil(ctx, func() bool { return d.machine.signer.Load() != nil }) != nil {
		return nil
	}
	signer := d.machine.signer.Load()
	if configured := d.config.RebuildKey; configured != nil && configured.Key != signer.Key {
		return fmt.Errorf("the log in %s has the key %s, but --rebuild-key-file has %s; a rebuild needs empty data directories",
			d.node.DataDir, signer.Key, configured.Key)
	}
	return durable.WriteFile(d.node.FS, d.node.FS.PathJoin(d.node.DataDir, KeyFileName), []byte(signer.Seed+"\n"))
}
