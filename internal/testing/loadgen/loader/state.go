package loader

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/google/renameio/v2"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

// state is the content of a state file. It holds refresh tokens, so only its owner may read it.
type state struct {
	Definition    string
	DIDs          []byte
	RefreshTokens []string
}

// describePopulation returns everything that determines the accounts and their bulk records.
func (l *Loader) describePopulation() (string, error) {
	description, err := json.Marshal([]any{l.Workload.Seed, l.Workload.Population, l.Population.Share, len(l.Network.Hosts)})
	return string(description), err
}

func (l *Loader) saveState() error {
	if l.StatePath == "" {
		return nil
	}
	definition, err := l.describePopulation()
	if err != nil {
		return err
	}
	var content bytes.Buffer
	saved := state{Definition: definition, DIDs: l.Population.EncodeDIDs(population.WholeShare, l.Population.Len()), RefreshTokens: l.refreshTokens}
	if err := gob.NewEncoder(&content).Encode(saved); err != nil {
		return err
	}
	return renameio.WriteFile(l.StatePath, content.Bytes(), 0o600)
}

func (l *Loader) readState() error {
	content, err := os.ReadFile(l.StatePath)
	if err != nil {
		return err
	}
	var saved state
	if err := gob.NewDecoder(bytes.NewReader(content)).Decode(&saved); err != nil {
		return fmt.Errorf("not a population file: %w", err)
	}
	definition, err := l.describePopulation()
	if err != nil {
		return err
	}
	if saved.Definition != definition || len(saved.RefreshTokens) != l.Population.OwnedCount() {
		return errors.New("it was saved with another seed, population, share or number of hosts; delete it to load again")
	}
	l.refreshTokens = saved.RefreshTokens
	return l.Population.DecodeDIDs([][]byte{saved.DIDs}, l.Population.Len())
}

// resume renews every session and reads every head. Refreshing revokes the old tokens, so the state is saved even
// after a failure.
func (l *Loader) resume(ctx context.Context) error {
	if err := l.readState(); err != nil {
		return fmt.Errorf("population file %s: %w", l.StatePath, err)
	}
	err := l.ForEach(ctx, "resuming sessions", len(l.refreshTokens), func(ctx context.Context, index int) error {
		id := l.Population.OwnedID(index)
		exchange := transport.Procedure("com.atproto.server.refreshSession").Authorize(l.refreshTokens[index])
		var renewed credentials
		if err := l.Host(id).Call(ctx, exchange, &renewed); err != nil {
			return fmt.Errorf("resume the session of %s: %w", l.Population.DID(id), err)
		}
		l.setCredentials(id, renewed)
		err := l.readHead(ctx, id)
		l.Population.Account(id).LoadedRev = l.Population.Account(id).Head()
		return err
	})
	return errors.Join(err, l.saveState())
}
