package synthetic

import (
	"context"

	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
	"mumble.social/mumble/internal/testing/synthetic/server"
)

// Salts separate the generator's random sequences.
const (
	saltReaders = iota + 1000
	saltRecorded
	saltChecked
	saltDamage
)

// prepareTraffic selects the readers, the repositories to damage and the accounts of the history.
func (g *generator) prepareTraffic(context.Context) error {
	if err := g.prepareReaders(); err != nil {
		return err
	}
	g.selectDamaged()
	if g.History == nil {
		return nil
	}
	// A quarter each: readers, damaged, popular and arbitrary accounts.
	count := g.share.Divide(g.definition.RecordedAccounts) / 4
	random := population.NewRandom(g.definition.Seed, saltRecorded, uint64(g.share.Index))
	g.recorded = map[dataset.Account]bool{}
	for index := range count {
		g.recorded[g.readers.ordinary[index%len(g.readers.ordinary)].account] = true
		g.recorded[g.pickOwned(random, g.data.PickPopular)] = true
		g.recorded[g.pickOwned(random, g.data.PickUniform)] = true
		if index < len(g.damage.targets) {
			g.recorded[g.damage.targets[random.IntN(len(g.damage.targets))].account] = true
		}
	}
	if g.getHost(dataset.MostFollowed) != nil {
		g.recorded[dataset.MostFollowed] = true
	}
	for account := range g.recorded {
		if err := g.recordInitialState(account); err != nil {
			return err
		}
	}
	return nil
}

// recordInitialState records a repository's first commit as one write, from which the checker recomputes its root.
func (g *generator) recordInitialState(account dataset.Account) error {
	head, err := server.SignInitialHead(g.data, account)
	if err != nil {
		return err
	}
	service := g.Network.Hosts[g.data.GetHostIndex(account)].Name
	g.History.Record(history.Event{Account: &history.Account{DID: string(head.Commit.DID), Handle: dataset.FormatHandle(account), Service: service}})
	g.recordWrite(history.Now(), account, head, g.data.ListRecords(account, nil))
	return nil
}
