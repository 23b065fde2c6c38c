package upgrade_test

import (
	"archive/zip"
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

var fixtureOutput = flag.String("write-fixture", "", "path of a fixture to write with -previous-binary")

// A fixture is a ZIP archive of the data directory of `mumble up`, with NAME.backup for each node that has backups,
// and a fixtureManifest.
const (
	manifestFileName = "fixture.json"
	// fixtureBasePort is fixed, because signed identities hold the hosts' URLs.
	fixtureBasePort = 9350
	// comparedFrameCount is at most the number of events of each stream.
	comparedFrameCount = 5
)

type fixtureManifest struct {
	Nodes []cluster.Node
	// Responses holds what the earlier release answered, by URL.
	Responses map[string]any
	Handle    string
	// PrivateResponses holds what it answered to the account Handle, by NSID. Format 2 has none, and no AppPassword.
	PrivateResponses map[string]any
	AppPassword      string
	// OtherAppPasswords are valid for Handle too, and RevokedPasswords are not. OtherHandles have the same password as Handle.
	OtherAppPasswords, RevokedPasswords, OtherHandles []string `json:",omitempty"`
}

// lockFixturePorts serializes the test processes that use fixtureBasePort.
func lockFixturePorts(t *testing.T) {
	file, err := os.OpenFile(filepath.Join(os.TempDir(), "mumble-upgrade-fixture.lock"), os.O_CREATE, 0o644)
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	requireNoError(t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
}

func runCommand(t *testing.T, binary string, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), binary, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("mumble %v: %v\n%s", arguments, err, output)
	}
}

func TestDataOfEarlierReleasesOpensWhole(t *testing.T) {
	lockFixturePorts(t)
	fixtures, err := os.ReadDir("testdata")
	requireNoError(t, err)
	for _, fixture := range fixtures {
		for _, source := range []string{"data directories", "backups", "archives"} {
			isArchived := hasArchive(t, filepath.Join("testdata", fixture.Name()))
			if source == "archives" && !isArchived {
				continue
			}
			t.Run(fixture.Name()+" "+source, func(t *testing.T) {
				binary, dataDir := clustertest.BuildBinary(t), t.TempDir()
				manifest := extractFixture(t, filepath.Join("testdata", fixture.Name()), dataDir)
				for _, node := range manifest.Nodes {
					if nodeDir := filepath.Join(dataDir, node.DataDir); source == "backups" {
						requireNoError(t, os.RemoveAll(nodeDir))
						arguments := []string{"restore", "--data-dir", nodeDir, filepath.Join(dataDir, node.Name+".backup")}
						if isArchived { // Its key has encrypted the backup.
							arguments = append(arguments, "--archive-key-file", filepath.Join(dataDir, "secrets", "archive"))
						}
						runCommand(t, binary, arguments...)
					} else if source == "archives" && (strings.HasPrefix(node.Name, cluster.RoleHost) || strings.HasPrefix(node.Name, cluster.RoleDirectory)) {
						requireNoError(t, os.RemoveAll(nodeDir))
					}
				}
				topology, err := cluster.ReadSavedTopology(dataDir)
				requireNoError(t, err)
				n := startNetwork(t, binary, dataDir, topology)
				if source == "backups" && !isArchived { // An archive proves that the credentials are current.
					manifest = resetDisabledCredentials(n, manifest)
				}
				checkNetwork(n, manifest)
			})
		}
	}
}

// hasArchive reports whether the release of the fixture at path had an archive.
func hasArchive(t *testing.T, path string) bool {
	fixture, err := zip.OpenReader(path)
	requireNoError(t, err)
	defer fixture.Close()
	_, err = fs.Stat(fixture, "archive")
	return err == nil
}

func extractFixture(t *testing.T, path, dataDir string) (manifest fixtureManifest) {
	archive, err := zip.OpenReader(path)
	requireNoError(t, err)
	defer archive.Close()
	content, err := fs.ReadFile(archive, manifestFileName)
	requireNoError(t, errors.Join(err, json.Unmarshal(content, &manifest), os.CopyFS(dataDir, archive)))
	return manifest
}

// resetDisabledCredentials requires that a restore from a file has disabled every password, sets the accounts' own again,
// and returns manifest without the app passwords.
func resetDisabledCredentials(n *network, manifest fixtureManifest) fixtureManifest {
	token, err := daemon.ReadSecretFile(n.plan.AdminTokenFile)
	requireNoError(n.t, err)
	admin := n.newClient(n.Manifest().SelectRole(cluster.RoleHost)[0].URL)
	admin.Token = token
	for _, handle := range append(manifest.OtherHandles, manifest.Handle) {
		if _, err := n.signIn(handle, password); !xrpc.HasErrorName(err, "AuthenticationRequired") {
			n.t.Errorf("signing in as %s before the reset: error = %v, expected AuthenticationRequired", handle, err)
		}
		var resolved struct{ DID string }
		requireNoError(n.t, admin.Query(n.t.Context(), "com.atproto.identity.resolveHandle", url.Values{"handle": {handle}}, &resolved))
		requireNoError(n.t, admin.Procedure(n.t.Context(), "com.atproto.admin.updateAccountPassword", map[string]any{"did": resolved.DID, "password": password}, nil))
	}
	manifest.RevokedPasswords = slices.Concat(manifest.RevokedPasswords, manifest.OtherAppPasswords, []string{cmp.Or(manifest.AppPassword, "none")})
	manifest.AppPassword, manifest.OtherAppPasswords = "", nil
	delete(manifest.PrivateResponses, "com.atproto.server.listAppPasswords")
	return manifest
}

// checkNetwork requires the recorded responses, and that an account can sign in and post to every view.
func checkNetwork(n *network, manifest fixtureManifest) {
	for url, expected := range manifest.Responses {
		var actual any
		daemontest.WaitUntil(n.t, url+" answers", func() (err error) {
			actual, err = n.fetchResponse(url)
			return err
		})
		origin, _, _ := strings.Cut(url, xrpc.PathPrefix)
		if convertImageURLs(expected, origin, ""); !containsJSON(actual, expected) {
			n.t.Errorf("%s returned\n%v\nexpected at least\n%v", url, actual, expected)
		}
	}
	account, err := n.signIn(manifest.Handle, password)
	requireNoError(n.t, err)
	for nsid, expected := range manifest.PrivateResponses {
		var actual any
		if err := account.Client.Query(n.t.Context(), nsid, nil, &actual); err != nil || !containsJSON(actual, expected) {
			n.t.Errorf("%s returned %v, error %v, expected at least %v", nsid, actual, err, expected)
		}
	}
	for _, appPassword := range append(manifest.OtherAppPasswords, manifest.AppPassword) {
		if _, err := n.signIn(manifest.Handle, appPassword); appPassword != "" && err != nil {
			n.t.Errorf("signing in with the app password %s: %v", appPassword, err)
		}
	}
	for _, revoked := range manifest.RevokedPasswords {
		if _, err := n.signIn(manifest.Handle, revoked); !xrpc.HasErrorName(err, "AuthenticationRequired") {
			n.t.Errorf("signing in with the revoked password %s: error = %v, expected AuthenticationRequired", revoked, err)
		}
	}
	for _, handle := range manifest.OtherHandles {
		_, err := n.signIn(handle, password)
		requireNoError(n.t, err)
	}
	n.createRecord(account, postCollection, map[string]any{"text": "after the upgrade"})
}

// convertImageURLs replaces each image URL in value, which earlier releases gave at the author's host, by that of the view's
// copy of the same blob. recordKey is that of the nearest enclosing record.
func convertImageURLs(value any, viewURL, recordKey string) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			convertImageURLs(item, viewURL, recordKey)
		}
	case map[string]any:
		if uri, hasURI := value["uri"].(string); hasURI {
			recordKey = uri[strings.LastIndexByte(uri, '/')+1:]
		}
		for name, preset := range map[string]string{"thumb": "feed_thumbnail", "fullsize": "feed_fullsize"} {
			imageURL, _ := value[name].(string)
			if _, query, isAtHost := strings.Cut(imageURL, ".getBlob?did="); isAtHost {
				did, blobCID, _ := strings.Cut(query, "&cid=")
				value[name] = fmt.Sprintf("%s/img/%s/plain/%s/%s@jpeg?r=%s", viewURL, preset, did, blobCID, recordKey)
			}
		}
		for _, field := range value {
			convertImageURLs(field, viewURL, recordKey)
		}
	}
}

// containsJSON is equality, except that an object of actual may have further fields.
func containsJSON(actual, expected any) bool {
	switch expected := expected.(type) {
	case map[string]any:
		fields, isObject := actual.(map[string]any)
		for name, value := range expected {
			if !containsJSON(fields[name], value) {
				return false
			}
		}
		return isObject
	case []any:
		items, isArray := actual.([]any)
		return isArray && slices.EqualFunc(items, expected, containsJSON)
	}
	return actual == expected
}

// fetchResponse returns a decoded JSON body, or the hash of another body or of the first frames of a stream.
func (n *network) fetchResponse(url string) (value any, err error) {
	readContent := n.readBody
	if strings.HasPrefix(url, "ws:") {
		readContent = n.readFrames
	}
	content, err := readContent(url)
	if json.Unmarshal(content, &value) != nil {
		value = fmt.Sprintf("%x", sha256.Sum256(content))
	}
	return value, err
}

func (n *network) readBody(url string) ([]byte, error) {
	response, err := n.client.DirectHTTP().Get(url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, xrpc.ReadError(response)
	}
	return io.ReadAll(response.Body)
}

func (n *network) readFrames(url string) (content []byte, err error) {
	conn, buffered, _, err := ws.Dial(n.t.Context(), url)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	stream := bufio.NewReadWriter(cmp.Or(buffered, bufio.NewReader(conn)), bufio.NewWriter(conn))
	err = conn.SetDeadline(time.Now().Add(daemontest.Timeout))
	for index := 0; index < comparedFrameCount && err == nil; index++ {
		var frame []byte
		frame, err = wsutil.ReadServerBinary(stream)
		content = append(content, frame...)
	}
	return content, err
}

// createRecord returns once every view has the record.
func (n *network) createRecord(account *hosttest.Account, collection string, record map[string]any) map[string]any {
	record["$type"], record["createdAt"] = collection, time.Now().UTC().Format(time.RFC3339)
	result, err := account.Write(n.t.Context(), "createRecord", map[string]any{"collection": collection, "record": record})
	requireNoError(n.t, err)
	for _, view := range n.Manifest().SelectRole(cluster.RoleView) {
		daemontest.WaitUntil(n.t, view.Name+" has the record", func() error {
			uris, err := n.readFeed(view.URL, account, result.Commit.Rev)
			if err == nil && collection == postCollection && !slices.Contains(uris, result.URI) {
				n.t.Fatalf("%s shows %v, without %s", view.Name, uris, result.URI)
			}
			return err
		})
	}
	return map[string]any{"uri": result.URI, "cid": result.CID}
}
