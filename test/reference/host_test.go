//go:build linux

package reference

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
)

const (
	echoMethod = "com.example.echo"
	// Each host replaces these in a request, and the comparison restores them in its response.
	didPlaceholder, handlePlaceholder = "did:plc:caller", "caller.test"
	noteCollection                    = "com.example.note"
	absentCID                         = "bafyreidfayvfuwqa7qlnopdjiqrxzs6blmoeu4rujcjtnci5beludirz2a"
)

var (
	echoedRequestHeaders  = []string{"Accept-Language", "Atproto-Accept-Labelers", "Atproto-Proxy", "Content-Type", "Cookie", "X-Atproto-Example", "X-Bsky-Topics", "X-Example"}
	echoedResponseHeaders = []string{"Atproto-Content-Labelers", "Atproto-Repo-Rev", "Content-Language", "Retry-After", "Set-Cookie", "X-Example"}
)

// serveEcho describes the request that a host has forwarded. The parameter "status" selects an error.
func serveEcho(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	for _, name := range echoedResponseHeaders {
		w.Header().Set(name, "1")
	}
	if status, err := strconv.Atoi(r.URL.Query().Get("status")); err == nil {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, `{"error": "ExampleError", "message": "requested"}`)
		return
	}
	body, _ := io.ReadAll(r.Body)
	output := object{"method": r.Method, "query": r.URL.RawQuery, "body": string(body)}
	for _, name := range echoedRequestHeaders {
		output["request "+name] = r.Header.Get(name)
	}
	if parts := strings.Split(r.Header.Get("Authorization"), "."); len(parts) == 3 {
		var claims object
		payload, _ := base64.RawURLEncoding.DecodeString(parts[1])
		_ = json.Unmarshal(payload, &claims) // The comparison shows claims that are missing.
		output["token"] = object{"iss": claims["iss"], "aud": claims["aud"], "lxm": claims["lxm"]}
	}
	_, _ = io.WriteString(w, mustEncodeJSON(output))
}

// TestHostsAgree runs one script as an account of each host.
func TestHostsAgree(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	n.services.HandleFunc("/xrpc/"+echoMethod, serveEcho)
	ours, theirs := n.signUp(n.host.URL, "caller"), n.signUp(n.referenceHostURL, "caller")
	result := newReport(listHostRules(), strings.NewReplacer("com.atproto.", ""))
	for _, next := range listHostRequests(n.servicesDID) {
		result.compare(next, sendAs(t, ours, next), sendAs(t, theirs, next))
	}
	result.check(t)
}

// sendAs fills in the placeholders of r, and puts placeholders for the caller's own values into the response.
func sendAs(t *testing.T, caller *account, r request) (response object) {
	session := caller.Session()
	fill, params := strings.NewReplacer(didPlaceholder, session.DID, handlePlaceholder, session.Handle), newParams()
	for name, values := range r.params {
		for _, value := range values {
			params.Add(name, fill.Replace(value))
		}
	}
	if text, isText := r.input.(string); isText {
		r.input = fill.Replace(text)
	}
	if r.params = params; r.header["Authorization"] == nil {
		r.caller = caller
	}
	generalize := strings.NewReplacer(session.DID, didPlaceholder, session.Handle, handlePlaceholder, session.Host, "HOST")
	requireNoError(t, json.Unmarshal([]byte(generalize.Replace(mustEncodeJSON(side{anonymousURL: session.Host}.fetch(r)))), &response))
	maskUniqueValues(r.method, response)
	return response
}

// maskUniqueValues keeps only the presence of the fields that hold a commit, a key, a secret or a time.
func maskUniqueValues(method string, response object) {
	paths := []string{"commit.cid", "commit.rev", "rev", "repoRev", "repoCommit", "token", "password", "createdAt", "didDoc"}
	if strings.HasSuffix(method, "getLatestCommit") {
		paths = append(paths, "cid")
	}
	for _, path := range paths {
		parent, name := response, path
		if outer, inner, isNested := strings.Cut(path, "."); isNested {
			parent, _ = response[outer].(object)
			name = inner
		}
		if parent[name] != nil && method != echoMethod {
			parent[name] = "present"
		}
	}
}

// hostScript collects requests. Its methods take the name without "com.atproto.", unless it has a namespace of its own.
type hostScript []request

func expandMethod(name string) string {
	if strings.Count(name, ".") > 1 {
		return name
	}
	return "com.atproto." + name
}

func (s *hostScript) get(name string, pairs ...string) *request {
	*s = append(*s, request{method: expandMethod(name), params: newParams(pairs...), header: http.Header{}})
	return &(*s)[len(*s)-1]
}

func (s *hostScript) post(name, input string) *request {
	added := s.get(name)
	added.input = input
	return added
}

// write sends a write of the caller's repository, with fields as further JSON members.
func (s *hostScript) write(name, collection, recordKey, fields string) {
	s.post("repo."+name, fmt.Sprintf(`{"repo": %q, "collection": %q, "rkey": %q%s}`, didPlaceholder, collection, recordKey, fields))
}

func listHostRequests(servicesDID string) []request {
	var s hostScript
	s.addWrites()
	s.addReads()
	s.addAccountRequests(servicesDID)
	s.addProxiedRequests(servicesDID)
	s.post("server.deactivateAccount", `{}`)
	s.addReads()
	s.write("createRecord", noteCollection, "inactive", `, "record": {"text": "a"}`)
	s.post("server.activateAccount", "")
	s.get("sync.getRepoStatus", "did", didPlaceholder)
	return s
}

func (s *hostScript) addWrites() {
	const note, postCollection = `, "record": {"$type": "com.example.note", "text": "a"}`, "app.bsky.feed.post"
	for _, recordKey := range []string{"a", "b", "c", "d", "e", "not a key"} {
		s.write("createRecord", noteCollection, recordKey, note)
	}
	s.write("createRecord", noteCollection, "a", note)
	s.write("createRecord", noteCollection, "a", `, "record": {"text": "other"}`)
	s.write("createRecord", noteCollection, "untyped", `, "record": {"text": "a"}`)
	s.write("createRecord", noteCollection, "mistyped", `, "record": {"$type": "com.example.other"}`)
	s.write("createRecord", noteCollection, "float", `, "record": {"value": 1.5}`)
	s.write("createRecord", noteCollection, "validated", note+`, "validate": true`)
	s.write("createRecord", noteCollection, "swapped", note+`, "swapCommit": "`+absentCID+`"`)
	s.write("createRecord", noteCollection, "empty", "")
	s.write("createRecord", "not a collection", "a", note)
	s.write("createRecord", noteCollection, "blob", `, "record": {"file": {"$type": "blob", "ref": {"$link": "bafkreidfayvfuwqa7qlnopdjiqrxzs6blmoeu4rujcjtnci5beludirz2a"}, "mimeType": "text/plain", "size": 1}}`)
	s.write("createRecord", postCollection, "3jzfcijpj2z2a", `, "record": {"text": "a", "createdAt": "2026-01-01T00:00:00Z"}`)
	s.write("createRecord", postCollection, "3jzfcijpj2z2b", `, "record": {"text": "a"}`)
	s.write("createRecord", postCollection, "3jzfcijpj2z2c", `, "record": {"text": "a"}, "validate": false`)
	s.write("createRecord", postCollection, "3jzfcijpj2z2d", `, "record": {"text": "`+strings.Repeat("a", 301)+`", "createdAt": "2026-01-01T00:00:00Z"}`)
	s.write("createRecord", postCollection, "named", `, "record": {"text": "a", "createdAt": "2026-01-01T00:00:00Z"}`)
	s.write("putRecord", noteCollection, "b", `, "record": {"text": "b"}`)
	s.write("putRecord", noteCollection, "b", `, "record": {"text": "b"}`)
	s.write("putRecord", noteCollection, "b", note+`, "swapRecord": "`+absentCID+`"`)
	s.write("putRecord", noteCollection, "b", note+`, "swapRecord": null`)
	s.write("deleteRecord", noteCollection, "c", `, "swapRecord": "`+absentCID+`"`)
	s.write("deleteRecord", noteCollection, "c", "")
	s.write("deleteRecord", noteCollection, "c", "")
	formatWrite := func(action, recordKey string) string {
		return fmt.Sprintf(`{"$type": "com.atproto.repo.applyWrites#%s", "collection": %q, "rkey": %q, "value": {"text": "c"}}`, action, noteCollection, recordKey)
	}
	for _, writes := range [][]string{
		{formatWrite("create", "f"), formatWrite("update", "d"), formatWrite("delete", "e")}, {formatWrite("create", "g"), formatWrite("create", "a")},
		{formatWrite("update", "absent")}, {formatWrite("other", "h")},
	} {
		s.post("repo.applyWrites", fmt.Sprintf(`{"repo": %q, "writes": [%s]}`, handlePlaceholder, strings.Join(writes, ",")))
	}
	s.post("repo.createRecord", `{"repo": "`+absentDID+`", "collection": "com.example.note"`+note+`}`)
	s.post("repo.createRecord", `{"repo"`)
	s.post("repo.createRecord", `{}`).header.Set("Authorization", "")
	s.post("repo.uploadBlob", "content").header.Set("Content-Type", "text/plain")
}

func (s *hostScript) addReads() {
	for _, repo := range []string{didPlaceholder, handlePlaceholder, absentDID} {
		s.get("repo.describeRepo", "repo", repo).header.Set("Authorization", "")
		s.get("repo.getRecord", "repo", repo, "collection", noteCollection, "rkey", "a").header.Set("Authorization", "")
		list := s.get("repo.listRecords", "repo", repo, "collection", noteCollection, "limit", "2")
		list.header.Set("Authorization", "")
		list.pagedField = "records"
		for _, name := range []string{"getLatestCommit", "getRepoStatus", "listBlobs", "getRepo"} {
			s.get("sync."+name, "did", repo).header.Set("Authorization", "")
		}
	}
	s.get("repo.listRecords", "repo", didPlaceholder, "collection", noteCollection, "limit", "2", "reverse", "true").pagedField = "records"
	s.get("repo.listRecords", "repo", didPlaceholder, "collection", noteCollection, "limit", "101")
	s.get("repo.getRecord", "repo", didPlaceholder, "collection", noteCollection, "rkey", "c")
	s.get("repo.getRecord", "repo", didPlaceholder, "collection", noteCollection, "rkey", "a", "cid", absentCID)
	s.get("sync.getRecord", "did", didPlaceholder, "collection", noteCollection, "rkey", "c")
	s.get("sync.getBlocks", "did", didPlaceholder, "cids", absentCID)
	s.get("sync.getBlob", "did", didPlaceholder, "cid", absentCID)
	s.get("repo.listMissingBlobs")
	s.get("server.getSession")
	s.get("identity.resolveHandle", "handle", handlePlaceholder)
}

func (s *hostScript) addAccountRequests(servicesDID string) {
	s.post("server.createSession", `{"identifier": "`+handlePlaceholder+`", "password": "wrong"}`).header.Set("Authorization", "")
	s.post("server.refreshSession", "")
	s.get("server.getSession").header.Set("Authorization", "Bearer invalid")
	s.post("server.createAppPassword", `{"name": "app"}`)
	s.post("server.revokeAppPassword", `{"name": "app"}`)
	s.get("server.listAppPasswords")
	s.get("server.getServiceAuth", "aud", servicesDID, "lxm", echoMethod)
	s.get("server.getServiceAuth", "aud", servicesDID, "exp", "1")
	s.get("server.getServiceAuth", "aud", servicesDID, "lxm", "com.atproto.server.getSession")
	s.post("identity.updateHandle", `{"handle": "not a handle"}`)
	s.get("identity.resolveHandle", "handle", "not a handle")
	s.get("app.bsky.actor.getPreferences")
	s.post("app.bsky.actor.putPreferences", `{"preferences": [{"$type": "app.bsky.actor.defs#adultContentPref", "enabled": true}]}`)
	s.get("app.bsky.actor.getPreferences")
	s.post("app.bsky.actor.putPreferences", `{"preferences": [{"$type": "com.example.preference"}]}`)
}

func (s *hostScript) addProxiedRequests(servicesDID string) {
	add := func(added *request, service string) {
		for _, name := range echoedRequestHeaders {
			added.header.Set(name, "1")
		}
		if added.header.Del("Content-Type"); added.input != nil {
			added.header.Set("Content-Type", "application/json")
		}
		added.header.Set("Atproto-Proxy", cmp.Or(service, servicesDID+"#echo"))
	}
	add(s.get(echoMethod, "a", "1", "a", "é &"), "")
	add(s.post(echoMethod, `{"a": 1}`), "")
	for _, status := range []string{"400", "401", "404", "429", "500", "503"} {
		add(s.get(echoMethod, "status", status), "")
	}
	for _, service := range []string{servicesDID, servicesDID + "#absent", absentDID + "#echo", "not a DID"} {
		add(s.get(echoMethod), service)
	}
	anonymous := s.get(echoMethod)
	add(anonymous, "")
	anonymous.header.Set("Authorization", "")
	add(s.get("server.getSession"), "")
}

// hostErrorNames has, for each method, the errors of Mumble and of the reference PDS for the same fault.
var hostErrorNames = map[string][][2]string{
	"updateHandle": {{"400 InvalidHandle", "400 InvalidRequest"}},
	"createRecord": {{"400 InvalidRequest", "400 SyntaxError"}, {"400 InvalidRequest", "500 InternalServerError"}, {"403 Forbidden", "403 AccountNotFound"}},
	"applyWrites":  {{"400 InvalidRequest", "500 InternalServerError"}},
	"getRecord":    {{"400 RecordNotFound", "400 InvalidRequest"}},
	"listRecords":  {{"400 RepoDeactivated", "400 InvalidRequest"}, {"400 RepoNotFound", "400 InvalidRequest"}},
	"getBlocks":    {{"400 BlockNotFound", "400 InvalidRequest"}},
	"echo":         {{"400 UnresolvableDid", "400 InvalidRequest"}, {"500 ExampleError", "502 ExampleError"}},
}

func listHostRules() []rule {
	rules := []rule{
		{"Defaults", func(d difference) bool { return d.kind == fieldDiffers && isDefault(d.ours) && isDefault(d.theirs) }},
		{"Extra fields", func(d difference) bool {
			return d.theirs == nil && d.isAt("commit.block", "head", "unchanged", "version")
		}},
		{"Repeated writes", func(d difference) bool {
			return d.isIn("createRecord") && d.hasStatuses("200", "500 InternalServerError") && d.getOurParent()["unchanged"] == true
		}},
		{"Accepted input", func(d difference) bool {
			return d.params.Get("did") == handlePlaceholder && (d.hasStatuses("200", "400 InvalidRequest") || d.hasStatuses("400 RepoDeactivated", "400 InvalidRequest"))
		}},
		{"Accepted input", func(d difference) bool { return d.isIn("putPreferences") && d.hasStatuses("200", "400 InvalidRequest") }},
		{"Deactivated accounts", func(d difference) bool { return d.isIn("resolveHandle") && d.hasStatuses("200", "400 HandleNotFound") }},
		{"Deactivated accounts", func(d difference) bool {
			return d.isIn("listRecords") && d.params.Has("reverse") && d.hasStatuses("200", "400 InvalidRequest")
		}},
		// The reference PDS forwards this read to its AppView, whose error depends on whether the deactivation has reached it.
		{"Error names", func(d difference) bool {
			return d.isIn("getRecord") && (d.hasStatuses("400 RepoDeactivated", "400 RecordNotFound") || d.hasStatuses("400 RepoDeactivated", "400 InvalidRequest"))
		}},
	}
	for method, pairs := range hostErrorNames {
		for _, pair := range pairs {
			rules = append(rules, rule{"Error names", func(d difference) bool { return d.isIn(method) && d.hasStatuses(pair[0], pair[1]) }})
		}
	}
	return rules
}
