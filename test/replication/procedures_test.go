package replication_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/freeport"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// deployment is a host whose members are started by hand, with the commands of the documentation.
type deployment struct {
	t            *testing.T
	directoryURL string
	secretFile   string
	publicURL    string
	archiveFlags []string
}

type hostProcess struct {
	url, port, dataDir string
	command            *exec.Cmd // Nil while stopped.
}

func newDeployment(t *testing.T) (*deployment, []*hostProcess) {
	d := &deployment{t: t, directoryURL: identitytest.Start(t).URL, secretFile: filepath.Join(t.TempDir(), "group-secret")}
	requireNoError(t, os.WriteFile(d.secretFile, []byte("a secret of the test's group\r\n"), 0o600))
	keyFile := filepath.Join(t.TempDir(), "archive-key")
	requireNoError(t, os.WriteFile(keyFile, []byte(archivetest.Secret), 0o600))
	d.archiveFlags = []string{"--archive", "file://" + t.TempDir(), "--archive-key-file", keyFile}
	members := []*hostProcess{d.newProcess(), d.newProcess(), d.newProcess()}
	d.publicURL = members[0].url
	return d, members
}

func (d *deployment) newProcess() *hostProcess {
	reservation, err := freeport.Reserve()
	requireNoError(d.t, err)
	d.t.Cleanup(func() { reservation.Release() })
	process := &hostProcess{url: "http://localhost:" + reservation.String(), port: reservation.String(), dataDir: d.t.TempDir()}
	d.t.Cleanup(func() { process.stop(syscall.SIGKILL) })
	return process
}

// start runs process as a member of group, or standalone if group is empty.
func (d *deployment) start(process *hostProcess, group []*hostProcess) {
	arguments := []string{
		"host", "--listen", process.port, "--data-dir", process.dataDir, "--public-url", d.publicURL, "--directory", d.directoryURL,
		"--open-signup", "--no-rate-limits", "--allow-private-network", "--loopback-only", "--log-level", "warn",
	}
	arguments = append(arguments, d.archiveFlags...)
	if len(group) > 0 {
		arguments = append(arguments, "--member-url", process.url, "--group-secret-file", d.secretFile)
	}
	for _, member := range group {
		arguments = append(arguments, "--member", member.url)
	}
	process.command = exec.Command(clustertest.BuildBinary(d.t), arguments...)
	process.command.Stderr = d.t.Output()
	requireNoError(d.t, process.command.Start())
}

func (d *deployment) startGroup(group []*hostProcess) {
	for _, member := range group {
		d.start(member, group)
	}
	d.waitUntilReady(group...)
}

func (d *deployment) waitUntilReady(processes ...*hostProcess) {
	client := newNetworkClient(d.t).DirectHTTP()
	for _, process := range processes {
		daemontest.WaitUntil(d.t, process.url+" is ready", func() error {
			_, err := cluster.ProbeReadiness(d.t.Context(), client, process.url)
			return err
		})
	}
}

func (p *hostProcess) stop(signal syscall.Signal) {
	if p.command != nil {
		_ = p.command.Process.Signal(signal)
		_ = p.command.Wait() // Reports the signal.
		p.command = nil
	}
}

// administer runs an administration command against the process.
func (p *hostProcess) administer(t *testing.T, arguments ...string) string {
	t.Helper()
	return runCommand(t, append(arguments, "--node", p.url, "--admin-token-file", filepath.Join(p.dataDir, daemon.AdminTokenFileName))...)
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	host := startService(t, cluster.RoleHost, 3)
	load := startPostLoad(t, createAccount(t, host.members[0].URL, "alice"))
	for range 2 {
		for _, member := range host.members {
			requireNoError(t, host.Stop(member.Name))
			requireNoError(t, host.Start(member.Name))
			host.waitUntilReady()
		}
	}
	load.stopAndCheck(host.members[0].URL, host.members[1].URL, host.members[2].URL)
}

func TestDeployThenReplaceADiskAndAMachine(t *testing.T) {
	t.Parallel()
	d, members := newDeployment(t)
	d.startGroup(members)
	load := startPostLoad(t, createAccount(t, d.publicURL, "alice"))
	runCommand(t, "member", "list", "--node", members[1].url, "--admin-token-file", filepath.Join(members[0].dataDir, daemon.AdminTokenFileName))

	members[1].stop(syscall.SIGTERM)
	requireNoError(t, os.RemoveAll(members[1].dataDir))
	d.start(members[1], members)
	d.waitUntilReady(members[1])

	lost := members[2]
	lost.stop(syscall.SIGTERM)
	members[2] = d.newProcess()
	d.start(members[2], members)
	members[0].administer(t, "member", "remove", lost.url)
	members[0].administer(t, "member", "add", members[2].url)
	d.waitUntilReady(members...)
	load.stopAndCheck(members[0].url, members[1].url, members[2].url)

	var list replication.MemberList
	requireNoError(t, json.Unmarshal([]byte(members[1].administer(t, "member", "list", "--json")), &list))
	hasNewVoter := slices.ContainsFunc(list.Members, func(m replication.MemberReport) bool { return m.URL == members[2].url && !m.IsLearner })
	if len(list.Members) != 3 || !hasNewVoter {
		t.Fatalf("members = %+v, expected three with the voter %s", list.Members, members[2].url)
	}
}

func TestStandaloneHostBecomesAGroupAndIsRestoredFromABackup(t *testing.T) {
	t.Parallel()
	d, members := newDeployment(t)
	d.start(members[0], nil)
	d.waitUntilReady(members[0])
	account := createAccount(t, d.publicURL, "alice")
	standalonePost, err := account.Post(t.Context(), "written standalone")
	requireNoError(t, err)
	members[0].stop(syscall.SIGKILL)

	d.startGroup(members)
	account.Client.HTTP = newNetworkClient(t).HTTP()
	groupPost, err := account.Post(t.Context(), "written to the group")
	requireNoError(t, err)
	backupFile := filepath.Join(t.TempDir(), "host.backup")
	members[2].administer(t, "backup", backupFile)
	if info, err := os.Stat(backupFile); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("backup file: %v, error %v, expected mode 0600", info, err)
	}

	for _, member := range members {
		member.stop(syscall.SIGKILL)
		requireNoError(t, os.RemoveAll(member.dataDir))
	}
	runCommand(t, "restore", "--data-dir", members[1].dataDir, backupFile)
	d.startGroup(members)
	account.Client.HTTP = newNetworkClient(t).HTTP()
	restoredPost, err := account.Post(t.Context(), "the session and the signing key were restored")
	requireNoError(t, err)
	for _, member := range members {
		if stored := listPostURIs(t, account, member.url); !stored[standalonePost.URI] || !stored[groupPost.URI] || !stored[restoredPost.URI] {
			t.Fatalf("%s has the posts %v, expected three", member.url, stored)
		}
	}
}
