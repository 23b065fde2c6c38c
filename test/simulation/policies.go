package simulation

import "net/http"

// The subjects of operators' policies do not exist, so that the policies change no other response.
const (
	bannedHostname = "banned.test"
	takenDownPath  = "app.bsky.feed.post/3jzfcijpj2z2a"
)

func (w *world) getTakenDownURI() string { return "at://" + w.accounts[0].did + "/" + takenDownPath }

// exercisePolicies changes or reads a ban at a relay, or a takedown at a view.
func (w *world) exercisePolicies() {
	relay, view, isSet := drawElement(w, w.relays...), drawElement(w, w.views...), w.drawChance(60)
	switch w.random.IntN(4) {
	case 0:
		r := w.send(w.newProcedure(relay, "social.mumble.relay.updateHost", object{"hostname": bannedHostname, "banned": isSet}).withToken(adminToken))
		w.addResponse(relay.name+" ban", formatFlag(isSet), r).IsServedEarly = true
	case 1:
		input := object{"subject": object{"$type": "com.atproto.repo.strongRef", "uri": w.getTakenDownURI()}, "takedown": object{"applied": isSet}}
		r := w.send(w.newProcedure(view, "com.atproto.admin.updateSubjectStatus", input).withToken(adminToken))
		w.addResponse(view.name+" "+w.getTakenDownURI(), formatFlag(isSet), r).IsServedEarly = true
	case 2:
		w.readBan(relay)
	case 3:
		w.readTakedowns(view)
	}
}

func (w *world) readBan(relay *service) {
	var output struct{ Status string }
	if r := w.send(w.newQuery(relay, "com.atproto.sync.getHostStatus", "hostname", bannedHostname)); r.decode(&output) == nil || r.failure.Error == "HostNotFound" {
		w.addRead(relay.name+" ban", r, formatFlag(output.Status == "banned"), false)
	}
}

func (w *world) readTakedowns(view *service) {
	if r := w.send(w.newQuery(view, "social.mumble.view.listTakedowns").withToken(adminToken)); r.status == http.StatusOK {
		w.addListReads(view.name, []string{w.getTakenDownURI()}, r)
	}
}
