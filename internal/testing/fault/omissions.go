package fault

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

// A view withholds a moving account for some milliseconds, and the ordinary reads that would show it then are too rare
// to check. So each move has a reader of its own, whose requests are in no figure of the reads.

const omissionProbeInterval = 5 * time.Millisecond

// omissionProbe is a public read that shows a loaded record of one account, unless its list has a further page.
type omissionProbe struct {
	nsid, parameter string
	values          []string
	isList          bool
}

// listOmissionProbes returns up to one probe for each kind of record. A batch has a second subject, because a view
// refuses a read about only an unknown account.
func listOmissionProbes(model *population.Population, id population.ID, other population.PostRef) []omissionProbe {
	probes := []omissionProbe{{"app.bsky.actor.getProfiles", "actors", []string{model.DID(id), model.DID(other.Author)}, false}}
	hasProbe := make(map[population.Kind]bool)
	for key, subject := range model.BulkRecords(id) {
		if key == population.ProfileKey || hasProbe[key.Kind()] {
			continue
		}
		switch kind := key.Kind(); {
		case kind == population.Post:
			probes = append(probes, omissionProbe{"app.bsky.feed.getPosts", "uris", []string{model.URI(id, key), model.URI(other.Author, other.Key)}, false})
		case kind == population.Follow && !model.IsVolatile(subject.Account):
			probes = append(probes, omissionProbe{"app.bsky.graph.getFollowers", "actor", []string{model.DID(subject.Account)}, true})
		case kind == population.Like && !model.IsVolatile(subject.Post.Author):
			probes = append(probes, omissionProbe{"app.bsky.feed.getLikes", "uri", []string{model.URI(subject.Post.Author, subject.Post.Key)}, true})
		default:
			continue
		}
		hasProbe[key.Kind()] = true
	}
	return probes
}

func (p omissionProbe) newExchange() *transport.Exchange {
	exchange := transport.Query(p.nsid)
	for _, value := range p.values {
		exchange.Param(p.parameter, value)
	}
	if p.isList {
		exchange.Param("limit", "100")
	}
	return exchange
}

// checkOmission reports whether a successful response omits did, and returns an error if its mark does not allow that.
func checkOmission(did, mark string, body []byte) (isOmitted bool, err error) {
	if bytes.Contains(body, []byte(did)) || len(transport.FindString(body, "cursor")) > 0 {
		return false, nil
	}
	if mark == "" || mark == "totals" {
		return true, fmt.Errorf("the response omits the moving account %s, and has Mumble-Incomplete=%q", did, mark)
	}
	return true, nil
}

// probeOmissions sends the probes in turn, to each view in turn, until ctx ends.
func (e *execution) probeOmissions(ctx context.Context, did string, probes []omissionProbe) {
	for index := 0; len(e.Network.Views) > 0 && syncutil.Sleep(ctx, omissionProbeInterval, nil) == nil; index++ {
		probe := probes[index%len(probes)]
		exchange := probe.newExchange()
		if e.Network.Views[index/len(probes)%len(e.Network.Views)].Do(exchange); exchange.OK() {
			isOmitted, err := checkOmission(did, string(exchange.Header("Mumble-Incomplete")), exchange.Body())
			if e.Recorder.Add("omission_probes", 1); err != nil {
				e.Recorder.RecordWrongAnswer("%s %s: %v", exchange.Member.Name, exchange.URI, err)
			} else if isOmitted {
				e.Recorder.Add("marked_omissions", 1)
			}
		}
		exchange.Release()
	}
}
