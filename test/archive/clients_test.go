package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
)

type object = map[string]any

// privateMarker is part of every email address, password, blob, report and preference that a client sends.
const privateMarker = "privatemarker"

// client makes changes of one kind, one at a time, until the first failure. So the service must keep its first
// acknowledgedCount changes, may keep the next one, and has seen no other.
type client struct {
	name              string
	change            func(ctx context.Context, index int) error
	verify            func(ctx context.Context, acknowledgedCount int) error
	acknowledgedCount atomic.Int64
	err               error // Set when run returns.
}

func (c *client) run(ctx context.Context) {
	for index := 0; c.err == nil; index++ {
		if c.err = c.change(ctx, index); c.err == nil {
			c.acknowledgedCount.Add(1)
			time.Sleep(2 * time.Millisecond)
		}
	}
}

func formatSecret(kind string, index int) string {
	return fmt.Sprintf("%s-%s-%06d", privateMarker, kind, index)
}

func formatEmail(name string) string { return name + "@" + privateMarker + ".test" }

// openSession calls createAccount or createSession.
func openSession(ctx context.Context, host xrpc.Client, method string, input object) (*hosttest.Account, error) {
	host.Token = ""
	account := &hosttest.Account{Client: host}
	err := host.Procedure(ctx, "com.atproto.server."+method, input, account)
	account.Client.Token = account.AccessToken
	return account, err
}

func signUp(ctx context.Context, host xrpc.Client, name string) (*hosttest.Account, error) {
	return openSession(ctx, host, "createAccount", object{"handle": name + ".host.test", "email": formatEmail(name), "password": formatSecret("password", 0)})
}

func signIn(ctx context.Context, host xrpc.Client, identifier, password string) (*hosttest.Account, error) {
	return openSession(ctx, host, "createSession", object{"identifier": identifier, "password": password})
}

// expectLatest requires that actual is the value of the last acknowledged change, or of the next.
func expectLatest(actual string, acknowledgedCount int, format func(index int) string) error {
	if expected := []string{format(acknowledgedCount - 1), format(acknowledgedCount)}; !slices.Contains(expected, actual) {
		return fmt.Errorf("got %q, expected one of %q", actual, expected)
	}
	return nil
}

// expectAll requires that actual holds the value of each acknowledged change once, and besides at most that of the next.
func expectAll(actual []string, acknowledgedCount int, format func(index int) string) error {
	expected := make([]string, max(acknowledgedCount, min(len(actual), acknowledgedCount+1)))
	for index := range expected {
		expected[index] = format(index)
	}
	if !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
		return fmt.Errorf("got the %d values %q, expected %q to %q", len(actual), actual, format(0), format(acknowledgedCount-1))
	}
	return nil
}

// hostClients has the constructors of the clients whose changes the archive must have before they are acknowledged.
// Each gets an account of its own, which is named after it.
var hostClients = map[string]func(host *service, account *hosttest.Account) *client{
	"signups": newSignUpClient, "passwords": newPasswordClient, "apppasswords": newAppPasswordClient, "handles": newHandleClient, "blobs": newBlobClient,
	"reports": newReportClient, "mutes": newMuteClient, "preferences": newPreferenceClient, "readstate": newReadStateClient,
}

func newSignUpClient(_ *service, account *hosttest.Account) *client {
	var dids []ids.DID
	return &client{
		change: func(ctx context.Context, index int) error {
			created, err := signUp(ctx, account.Client, fmt.Sprint("user", index))
			dids = append(dids, created.DID)
			return err
		},
		verify: func(ctx context.Context, acknowledgedCount int) error {
			for index, did := range dids[:acknowledgedCount] {
				restored, err := signIn(ctx, account.Client, formatEmail(fmt.Sprint("user", index)), formatSecret("password", 0))
				if err != nil || restored.DID != did {
					return fmt.Errorf("user%d has the DID %q and the error %v, expected %s", index, restored.DID, err, did)
				}
				var repository struct{ HandleIsCorrect bool }
				if err := account.Client.Query(ctx, "com.atproto.repo.describeRepo", url.Values{"repo": {string(did)}}, &repository); err != nil || !repository.HandleIsCorrect {
					return fmt.Errorf("the identity of user%d does not have its handle; error = %v", index, err)
				}
				if _, err := restored.Post(ctx, "after the restore"); err != nil {
					return err
				}
			}
			return nil
		},
	}
}

func newPasswordClient(_ *service, account *hosttest.Account) *client {
	return &client{
		change: func(ctx context.Context, index int) error {
			session, err := signIn(ctx, account.Client, account.Handle, formatSecret("password", index))
			if err != nil {
				return err
			}
			input := object{"password": formatSecret("password", index), "newPassword": formatSecret("password", index+1)}
			return session.Client.Procedure(ctx, "social.mumble.server.changePassword", input, nil)
		},
		verify: func(ctx context.Context, acknowledgedCount int) error {
			var validIndexes []int
			for index := acknowledgedCount - 1; index <= acknowledgedCount+1; index++ {
				if _, err := signIn(ctx, account.Client, account.Handle, formatSecret("password", index)); err == nil {
					validIndexes = append(validIndexes, index)
				}
			}
			if len(validIndexes) != 1 || validIndexes[0] < acknowledgedCount {
				return fmt.Errorf("the passwords %v are valid, expected either %d or the next", validIndexes, acknowledgedCount)
			}
			return nil
		},
	}
}

// newAppPasswordClient creates and revokes app passwords, in the order +0 +1 -0 +2 -1 +3.
func newAppPasswordClient(_ *service, account *hosttest.Account) *client {
	var passwords []string
	return &client{
		change: func(ctx context.Context, index int) error {
			if index > 0 && index%2 == 0 {
				return account.Client.Procedure(ctx, "com.atproto.server.revokeAppPassword", object{"name": fmt.Sprint("app", index/2-1)}, nil)
			}
			var created struct{ Password string }
			err := account.Client.Procedure(ctx, "com.atproto.server.createAppPassword", object{"name": fmt.Sprint("app", len(passwords))}, &created)
			passwords = append(passwords, created.Password)
			return err
		},
		verify: func(ctx context.Context, acknowledgedCount int) error {
			lastCreated, lastRevoked := acknowledgedCount/2, (acknowledgedCount-1)/2-1
			if _, err := signIn(ctx, account.Client, account.Handle, passwords[lastCreated]); err != nil {
				return fmt.Errorf("app password %d: %w", lastCreated, err)
			}
			if _, err := signIn(ctx, account.Client, account.Handle, passwords[lastRevoked]); !xrpc.HasErrorName(err, "AuthenticationRequired") {
				return fmt.Errorf("the revoked app password %d gives the error %v, expected AuthenticationRequired", lastRevoked, err)
			}
			return nil
		},
	}
}

func newHandleClient(_ *service, account *hosttest.Account) *client {
	formatHandle := func(index int) string { return fmt.Sprintf("renamed%d.host.test", index) }
	return &client{
		change: func(ctx context.Context, index int) error {
			return account.Client.Procedure(ctx, "com.atproto.identity.updateHandle", object{"handle": formatHandle(index)}, nil)
		},
		verify: func(ctx context.Context, acknowledgedCount int) error {
			var repository struct {
				Handle string
				DIDDoc struct{ AlsoKnownAs []string }
			}
			if err := account.Client.Query(ctx, "com.atproto.repo.describeRepo", url.Values{"repo": {string(account.DID)}}, &repository); err != nil {
				return err
			}
			published := strings.TrimPrefix(strings.Join(repository.DIDDoc.AlsoKnownAs, " "), "at://")
			return errors.Join(expectLatest(repository.Handle, acknowledgedCount, formatHandle), expectLatest(published, acknowledgedCount, formatHandle))
		},
	}
}

func newBlobClient(_ *service, account *hosttest.Account) *client {
	formatBlob := func(index int) []byte { return bytes.Repeat([]byte(formatSecret("blob", index)), 1+index%5*2000) }
	var references []json.RawMessage
	return &client{
		change: func(ctx context.Context, index int) error {
			response, err := account.Client.Send(ctx, xrpc.Request{
				Method: http.MethodPost, NSID: "com.atproto.repo.uploadBlob", ContentType: "text/plain", Body: bytes.NewReader(formatBlob(index)),
			})
			if err != nil {
				return err
			}
			defer response.Body.Close()
			var output struct{ Blob json.RawMessage }
			err = json.NewDecoder(response.Body).Decode(&output)
			references = append(references, output.Blob)
			return err
		},
		verify: func(ctx context.Context, acknowledgedCount int) error {
			for index, reference := range references[:acknowledgedCount] {
				var blob struct {
					Ref struct {
						Link string `json:"$link"`
					}
				}
				// The host serves only a blob that a record refers to.
				_, err := account.Write(ctx, "createRecord", object{"collection": "test.example.file", "record": object{"$type": "test.example.file", "file": reference}})
				if err = errors.Join(err, json.Unmarshal(reference, &blob)); err != nil {
					return fmt.Errorf("blob %d: %w", index, err)
				}
				response, err := account.Client.Send(ctx, xrpc.Request{NSID: "com.atproto.sync.getBlob", Params: url.Values{"did": {string(account.DID)}, "cid": {blob.Ref.Link}}})
				if err != nil {
					return fmt.Errorf("blob %d: %w", index, err)
				}
				content, err := io.ReadAll(response.Body)
				if err = errors.Join(err, response.Body.Close()); err != nil || !bytes.Equal(content, formatBlob(index)) {
					return fmt.Errorf("blob %d has %d bytes that differ from the upload; error = %v", index, len(content), err)
				}
			}
			return nil
		},
	}
}

func newReportClient(host *service, account *hosttest.Account) *client {
	formatReason := func(index int) string { return formatSecret("report", index) }
	return &client{
		change: func(ctx context.Context, index int) error {
			return account.Client.Procedure(ctx, "com.atproto.moderation.createReport", object{
				"reasonType": "com.atproto.moderation.defs#reasonSpam", "reason": formatReason(index),
				"subject": object{"$type": "com.atproto.admin.defs#repoRef", "did": account.DID},
			}, nil)
		},
		verify: func(ctx context.Context, acknowledgedCount int) error {
			administrator, err := host.newAdminClient()
			var reasons []string
			for cursor := "0"; cursor != "" && err == nil; {
				var page struct {
					Cursor  string
					Reports []struct{ Reason string }
				}
				err = administrator.Query(ctx, "social.mumble.admin.listReports", url.Values{"cursor": {cursor}}, &page)
				for _, report := range page.Reports {
					reasons = append(reasons, report.Reason)
				}
				cursor = page.Cursor
			}
			return errors.Join(err, expectAll(reasons, acknowledgedCount, formatReason))
		},
	}
}

// preference has the fields of the preferences that the clients write.
type preference struct{ DIDs, Tags []string }

func getOnlyPreference(ctx context.Context, account *hosttest.Account) (preference, error) {
	var output struct{ Preferences []preference }
	if err := account.Client.Query(ctx, "app.bsky.actor.getPreferences", nil, &output); err != nil || len(output.Preferences) != 1 {
		return preference{}, fmt.Errorf("got the preferences %v and the error %v, expected one preference", output.Preferences, err)
	}
	return output.Preferences[0], nil
}

func newMuteClient(_ *service, account *hosttest.Account) *client {
	formatDID := func(index int) string { return "did:web:" + formatSecret("mute", index) + ".test" }
	return &client{
		change: func(ctx context.Context, index int) error {
			return account.Client.Procedure(ctx, "app.bsky.graph.muteActor", object{"actor": formatDID(index)}, nil)
		},
		verify: func(ctx context.Context, acknowledgedCount int) error {
			mutes, err := getOnlyPreference(ctx, account)
			return errors.Join(err, expectAll(mutes.DIDs, acknowledgedCount, formatDID))
		},
	}
}

func newPreferenceClient(_ *service, account *hosttest.Account) *client {
	formatTag := func(index int) string { return formatSecret("tag", index) }
	return &client{
		change: func(ctx context.Context, index int) error {
			interests := object{"$type": "app.bsky.actor.defs#interestsPref", "tags": []string{formatTag(index)}}
			return account.Client.Procedure(ctx, "app.bsky.actor.putPreferences", object{"preferences": []object{interests}}, nil)
		},
		verify: func(ctx context.Context, acknowledgedCount int) error {
			interests, err := getOnlyPreference(ctx, account)
			return errors.Join(err, expectLatest(strings.Join(interests.Tags, " "), acknowledgedCount, formatTag))
		},
	}
}

func newReadStateClient(_ *service, account *hosttest.Account) *client {
	formatTime := func(index int) string { return time.Unix(1_700_000_000+int64(index), 0).UTC().Format(time.RFC3339) }
	return &client{
		change: func(ctx context.Context, index int) error {
			return account.Client.Procedure(ctx, "app.bsky.notification.updateSeen", object{"seenAt": formatTime(index)}, nil)
		},
		verify: func(ctx context.Context, acknowledgedCount int) error {
			var page struct{ SeenAt time.Time }
			err := account.Client.Query(ctx, "app.bsky.notification.listNotifications", url.Values{"includeSeenSet": {"stored"}}, &page)
			return errors.Join(err, expectLatest(page.SeenAt.UTC().Format(time.RFC3339), acknowledgedCount, formatTime))
		},
	}
}

// newOperationClient registers identities at a directory, and changes the signing key of each once.
func newOperationClient(directory xrpc.Client) *client {
	plcClient := plc.Client{HTTP: directory.HTTP, BaseURL: directory.BaseURL}
	rotationKey := signing.GenerateK256()
	var operations []*plc.Operation
	getDID := func(index int) ids.DID { return operations[index-index%2].DID() }
	return &client{
		name: "operations",
		change: func(ctx context.Context, index int) error {
			data := plc.NewData(signing.GenerateK256().Public(), "owner.host.test", "https://host.test", rotationKey.Public())
			operation, err := plc.NewGenesis(data, rotationKey)
			if index%2 == 1 {
				operation, err = plc.NewUpdate(operations[index-1].CID, data, rotationKey)
			}
			if err != nil {
				return err
			}
			operations = append(operations, operation)
			return plcClient.Submit(ctx, getDID(index), operation)
		},
		verify: func(ctx context.Context, acknowledgedCount int) error {
			for index, operation := range operations[:acknowledgedCount] {
				if history, err := plcClient.FetchHistory(ctx, getDID(index)); err != nil || history.FindOperation(operation.CID) == nil {
					return fmt.Errorf("the log of %s lacks operation %d; error = %v", getDID(index), index, err)
				}
			}
			return nil
		},
	}
}

// acknowledgedPost is what the client of a commit got, and when.
type acknowledgedPost struct {
	hosttest.WriteResult
	time time.Time
}

// newPostClient returns a client whose posts must be a prefix of those that it sent, and include each for which isRequired is true.
func newPostClient(account *hosttest.Account, isRequired func(acknowledgedPost) bool) *client {
	var posts []acknowledgedPost
	return &client{
		change: func(ctx context.Context, index int) error {
			result, err := account.Post(ctx, formatSecret("post", index))
			posts = append(posts, acknowledgedPost{result, time.Now()})
			return err
		},
		verify: func(ctx context.Context, acknowledgedCount int) error {
			stored, err := listPosts(ctx, account)
			if err != nil {
				return err
			}
			if len(stored) > acknowledgedCount+1 {
				return fmt.Errorf("the host has %d posts, but %d were sent", len(stored), acknowledgedCount+1)
			}
			if !isRequired(posts[0]) {
				return errors.New("no post is required, so the scenario checks nothing")
			}
			for index, post := range posts[:acknowledgedCount] {
				if (index < len(stored) || isRequired(post)) && stored[post.URI] != post.CID {
					return fmt.Errorf("the host has %d posts, and lacks post %d of revision %s", len(stored), index, post.Commit.Rev)
				}
			}
			return nil
		},
	}
}

// listPosts returns the CID of each post by its URI.
func listPosts(ctx context.Context, account *hosttest.Account) (map[string]cid.CID, error) {
	posts := map[string]cid.CID{}
	parameters := url.Values{"repo": {string(account.DID)}, "collection": {"app.bsky.feed.post"}, "limit": {"100"}}
	for {
		var page struct {
			Cursor  string
			Records []hosttest.WriteResult
		}
		err := account.Client.Query(ctx, "com.atproto.repo.listRecords", parameters, &page)
		for _, record := range page.Records {
			posts[record.URI] = record.CID
		}
		if err != nil || page.Cursor == "" {
			return posts, err
		}
		parameters.Set("cursor", page.Cursor)
	}
}
