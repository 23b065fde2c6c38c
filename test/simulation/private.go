package simulation

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/testing/history"
)

// The values of a register that is a flag.
const (
	flagSet   = "set"
	flagUnset = ""
)

// privateState lists the things of an account that only its host and the archive have.
type privateState struct {
	mayHaveBeenTakenDown bool
	drafts               []string
	appPasswords         []appPassword
	// endedSessions are refresh tokens whose revocation was acknowledged.
	endedSessions []endedSession
	// uploads are acknowledged blobs that no record refers to yet. They do not move with the account.
	uploads, blobs []blob
}

type appPassword struct {
	name, password string
	host           *service
}

type endedSession struct {
	refreshToken string
	host         *service
}

type blob struct {
	content   []byte
	reference object
	link      string
	// post refers to the blob. If a restore may have lost it, the blob may be gone too.
	post *history.Write
}

func formatFlag(isSet bool) string {
	if isSet {
		return flagSet
	}
	return flagUnset
}

// changeAccount makes one change other than a plain commit. Those of one account do not overlap.
func (w *world) changeAccount(a *account) {
	if !a.host.getsOnlyCommits {
		drawWeighted(w, w.accountChanges)(a)
	}
}

func (w *world) listAccountChanges() []weighted[func(*account)] {
	return []weighted[func(*account)]{
		{10, w.changePassword}, {10, w.putPreferences}, {5, w.createDraft}, {8, w.uploadBlob}, {8, w.postBlob}, {5, w.createReport},
		{5, w.createAppPassword}, {4, w.revokeAppPassword}, {3, w.endSession}, {3, w.deactivateBriefly}, {3, w.takeDownBriefly},
		{3, w.changeHandle}, {2, w.rotateKey}, {2, w.moveAccount},
	}
}

func (w *world) listAccountReads() []func(*account) {
	return []func(*account){
		w.readPassword, w.readPreferences, w.readDrafts, w.readBlob, w.readReports, w.readAppPassword, w.readEndedSession, w.readStatus, w.readHandle,
		w.readWrittenRecord,
	}
}

// readAccount runs concurrently with changeAccount, so that it can see a change before its acknowledgement.
func (w *world) readAccount(a *account) {
	if !a.isMoving() {
		drawElement(w, w.listAccountReads()...)(a)
	}
}

// readOwnState returns nil if the request failed or overlapped a move, which changes the host that has the state.
func (w *world) readOwnState(a *account, output any, send func() *response) *response {
	moveCount := a.moveCount
	if r := send(); r.decode(output) == nil && a.moveCount == moveCount {
		return r
	}
	return nil
}

func (w *world) changePassword(a *account) {
	current, next := a.getPassword(a.host), w.newValue("password")
	a.passwords[a.host] = slices.Insert(a.passwords[a.host], len(a.passwords[a.host])-1, next)
	r := w.sendAs(a, w.newProcedure(a.host, "social.mumble.server.changePassword", object{"password": current, "newPassword": next}))
	w.addResponse(a.getPasswordKey(a.host), next, r)
	for _, revoked := range a.appPasswords {
		if revoked.host == a.host {
			w.addResponse(a.getKey(revoked.name), flagUnset, r)
		}
	}
	if r.status == http.StatusOK {
		a.selectPassword(a.host, next)
	} else {
		_, _ = w.signIn(a, a.host) // Finds the current password.
	}
}

// readPassword tries one of the last passwords, of which all but one have been replaced.
func (w *world) readPassword(a *account) {
	passwords := a.passwords[a.host]
	_, _, _ = w.tryPassword(a, a.host, drawElement(w, passwords[max(0, len(passwords)-3):]...))
}

const interestsType = "app.bsky.actor.defs#interestsPref"

func (w *world) putPreferences(a *account) {
	tag := w.newValue("tag")
	input := object{"preferences": []object{{"$type": interestsType, "tags": []string{tag}}}}
	w.addResponse(a.getKey("preferences"), tag, w.sendAs(a, w.newProcedure(a.host, "app.bsky.actor.putPreferences", input)))
}

func (w *world) readPreferences(a *account) {
	var output struct{ Preferences []struct{ Tags []string } }
	if r := w.readOwnState(a, &output, func() *response { return w.sendAs(a, w.newQuery(a.host, "app.bsky.actor.getPreferences")) }); r != nil {
		var tags []string
		for _, preference := range output.Preferences {
			tags = append(tags, preference.Tags...)
		}
		w.addRead(a.getKey("preferences"), r, strings.Join(tags, ","), false)
	}
}

func (w *world) createDraft(a *account) {
	text := w.newValue("draft")
	a.drafts = append(a.drafts, text)
	input := object{"draft": object{"posts": []object{{"text": text}}}}
	w.addResponse(a.getKey(text), flagSet, w.sendAs(a, w.newProcedure(a.host, "app.bsky.draft.createDraft", input)))
}

// addListReads adds a read of one flag for each of texts: whether the JSON of r has that string.
func (w *world) addListReads(keyPrefix string, texts []string, r *response) {
	for _, text := range texts {
		w.addRead(keyPrefix+" "+text, r, formatFlag(bytes.Contains(r.content, encodeJSON(text))), false)
	}
}

func (w *world) readDrafts(a *account) {
	if r := w.readOwnState(a, nil, func() *response { return w.sendAs(a, w.newQuery(a.host, "app.bsky.draft.getDrafts", "limit", "100")) }); r != nil {
		w.addListReads(a.name, a.drafts, r)
	}
}

func (w *world) createReport(a *account) {
	w.sendReport(a, func(r request) *response { return w.sendAs(a, r) })
}

func (w *world) sendReport(a *account, send func(request) *response) {
	host, reason := a.host, w.newValue("report")
	w.reports[host] = append(w.reports[host], reason)
	input := object{"reasonType": "com.atproto.moderation.defs#reasonOther", "reason": reason, "subject": newAccountSubject(a)}
	w.addResponse(host.name+" "+reason, flagSet, send(w.newProcedure(host, "com.atproto.moderation.createReport", input)))
}

// readReports reads the open reports and then the closed ones. A takedown moves a report only in that direction, so none is missed.
func (w *world) readReports(a *account) {
	host := a.host
	open := w.send(w.newQuery(host, "social.mumble.admin.listReports").withToken(adminToken))
	if open.status != http.StatusOK {
		return
	}
	if all := w.send(w.newQuery(host, "social.mumble.admin.listReports", "closed", "true").withToken(adminToken)); all.status == http.StatusOK {
		for _, subject := range w.accounts {
			if !subject.mayHaveBeenTakenDown && bytes.Contains(all.content, encodeJSON(subject.did)) {
				w.reportViolation("A2", "%s has closed a report about %s, which was never taken down", host.name, subject.name)
			}
		}
		all.Sent, all.content = open.Sent, append(all.content, open.content...)
		w.addListReads(host.name, w.reports[host], all)
	}
}

func (w *world) createAppPassword(a *account) {
	name := w.newValue("appPassword")
	r := w.sendAs(a, w.newProcedure(a.host, "com.atproto.server.createAppPassword", object{"name": name}))
	var output struct{ Password string }
	if r.decode(&output) != nil {
		return
	}
	a.appPasswords = append(a.appPasswords, appPassword{name, output.Password, a.host})
	w.addResponse(a.getKey(name), flagSet, r)
	// An earlier change of the password may still take effect, and then revokes this too.
	for _, change := range w.getRegister(a.getPasswordKey(a.host)).Writes {
		if change.Outcome == history.Unknown {
			w.addWrite(a.getKey(name), flagUnset, change.Interval, history.Unknown)
		}
	}
}

func (w *world) drawAppPassword(a *account) (selected appPassword, found bool) {
	if len(a.appPasswords) > 0 {
		selected = drawElement(w, a.appPasswords[max(0, len(a.appPasswords)-2):]...)
	}
	return selected, selected.host == a.host
}

func (w *world) revokeAppPassword(a *account) {
	if revoked, found := w.drawAppPassword(a); found {
		w.addResponse(a.getKey(revoked.name), flagUnset, w.sendAs(a, w.newProcedure(a.host, "com.atproto.server.revokeAppPassword", object{"name": revoked.name})))
	}
}

func (w *world) readAppPassword(a *account) {
	tried, found := w.drawAppPassword(a)
	if !found {
		return
	}
	moveCount := a.moveCount
	r := w.send(w.newProcedure(a.host, "com.atproto.server.createSession", object{"identifier": a.did, "password": tried.password, "allowTakendown": true}))
	if isRefused := r.status == http.StatusUnauthorized && r.failure.Error != "AccountTakedown"; (r.status == http.StatusOK || isRefused) && a.moveCount == moveCount {
		w.addRead(a.getKey(tried.name), r, formatFlag(!isRefused), false)
	}
}

func (w *world) endSession(a *account) {
	session, err := w.signIn(a, a.host)
	if err == nil && w.send(w.newProcedure(a.host, "com.atproto.server.deleteSession", nil).withToken(session.RefreshToken)).status == http.StatusOK {
		a.endedSessions = append(a.endedSessions, endedSession{session.RefreshToken, a.host})
	}
}

func (w *world) readEndedSession(a *account) {
	if len(a.endedSessions) == 0 {
		return
	}
	ended := drawElement(w, a.endedSessions...)
	w.count("reads of ended sessions")
	if r := w.send(w.newProcedure(ended.host, "com.atproto.server.refreshSession", nil).withToken(ended.refreshToken)); r.status == http.StatusOK {
		w.reportViolation("A2", "%s refreshed a session of %s after its end was acknowledged", r.node.name, a.name)
	}
}

func (w *world) uploadBlob(a *account) {
	upload := w.newProcedure(a.host, "com.atproto.repo.uploadBlob", nil)
	upload.headers = map[string]string{"Content-Type": "image/png"}
	upload.body = append([]byte("\x89PNG\r\n\x1a\n"), strings.Repeat(w.newValue("blob"), drawElement(w, 1, 1, 1, 12000))...)
	var output struct{ Blob object }
	if w.sendAs(a, upload).decode(&output) == nil {
		a.uploads = append(a.uploads, blob{content: upload.body, reference: output.Blob, link: output.Blob["ref"].(object)["$link"].(string)})
	}
}

func (w *world) postBlob(a *account) {
	if len(a.uploads) == 0 {
		return
	}
	posted := a.uploads[0]
	embed := object{"$type": "app.bsky.embed.images", "images": []object{{"alt": "", "image": posted.reference}}}
	write, r := w.commit(a, w.newCreation(postCollection, object{"text": "", "embed": embed}))
	if r.failure.Error == "BlobNotFound" {
		w.reportViolation("A2", "%s has lost the blob %s of %s, whose upload was acknowledged", r.node.name, posted.link, a.name)
	}
	if write.Outcome == history.Acknowledged {
		posted.post = write
		a.uploads, a.blobs = a.uploads[1:], append(a.blobs, posted)
	}
}

func (w *world) readBlob(a *account) {
	if len(a.blobs) > 0 {
		_ = w.checkBlob(a, drawElement(w, a.blobs...)) // A host may be unavailable.
	}
}

func (w *world) checkBlob(a *account, expected blob) error {
	moveCount := a.moveCount
	r := w.send(w.newQuery(a.host, "com.atproto.sync.getBlob", "did", a.did, "cid", expected.link))
	w.count("reads of blobs")
	switch {
	case r.status == http.StatusOK && !bytes.Equal(r.content, expected.content):
		w.reportViolation("A2", "%s returned other content for the blob %s of %s", r.node.name, expected.link, a.name)
	case r.failure.Error == "BlobNotFound" && a.moveCount == moveCount:
		w.missingBlobs = append(w.missingBlobs, missingBlob{expected, r})
		return nil
	}
	return r.decode(nil)
}

func newAccountSubject(a *account) object {
	return object{"$type": "com.atproto.admin.defs#repoRef", "did": a.did}
}

func (w *world) deactivateBriefly(a *account) {
	w.setStatusBriefly(a, "deactivated", func(isSet bool) *response {
		if isSet {
			return w.sendAs(a, w.newProcedure(a.host, "com.atproto.server.deactivateAccount", object{}))
		}
		return w.sendAs(a, w.newProcedure(a.host, "com.atproto.server.activateAccount", nil))
	})
}

func (w *world) takeDownBriefly(a *account) {
	a.mayHaveBeenTakenDown = true
	w.setStatusBriefly(a, "takendown", func(isSet bool) *response {
		input := object{"subject": newAccountSubject(a), "takedown": object{"applied": isSet}}
		return w.send(w.newProcedure(a.host, "com.atproto.admin.updateSubjectStatus", input).withToken(adminToken))
	})
}

// setStatusBriefly sets a status, and later clears it, unless the run is ending.
func (w *world) setStatusBriefly(a *account, status string, send func(isSet bool) *response) {
	change := func(isSet bool, newStatus string) *response {
		r := send(isSet)
		w.addResponse(a.getKey(status), formatFlag(isSet), r).IsServedEarly = status == "takendown" // A6.
		recorded := &history.StatusChange{Interval: r.Interval, DID: a.did, Status: newStatus, Outcome: r.getOutcome()}
		if w.record(history.Event{StatusChange: recorded}); newStatus == "takendown" && recorded.Outcome == history.Unknown {
			w.unacknowledgedTakedowns = append(w.unacknowledgedTakedowns, takedown{recorded, r.node.service})
		}
		return r
	}
	if change(true, status).getOutcome() == history.Failed {
		return
	}
	if w.sleepUnlessStopping(w.drawDuration(6 * time.Second)) {
		// Without this read, the next change would hide that a restore has lost the status.
		w.waitUntil("the status of "+a.name+" is read", func() error { return w.checkStatus(a) })
		w.waitUntil(a.name+" is no longer "+status, func() error { return change(false, "active").decode(nil) })
	}
}

func (w *world) readStatus(a *account) { _ = w.checkStatus(a) } // A host may be unavailable.

func (w *world) checkStatus(a *account) error {
	var output struct{ Takedown, Deactivated struct{ Applied bool } }
	r := w.readOwnState(a, &output, func() *response {
		return w.send(w.newQuery(a.host, "com.atproto.admin.getSubjectStatus", "did", a.did).withToken(adminToken))
	})
	if r == nil {
		return errors.New("getSubjectStatus has failed")
	}
	w.addRead(a.getKey("takendown"), r, formatFlag(output.Takedown.Applied), false)
	w.addRead(a.getKey("deactivated"), r, formatFlag(output.Deactivated.Applied), false)
	return nil
}
