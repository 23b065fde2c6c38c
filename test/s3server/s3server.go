// Package s3server runs a real S3 server, SeaweedFS, on loopback for a test.
package s3server

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/freeport"

	"mumble.social/mumble/internal/testing/sourcetree"
)

// Bucket exists once Start has returned.
const Bucket = "mumble"

const accessKey, secretKey = "test-access-key", "test-secret-key"

// Start runs a server until the test ends, sets the AWS_* variables for it, and returns its URL.
func Start(t *testing.T) string {
	t.Helper()
	install := exec.Command(sourcetree.GetPath("scripts", "require-seaweedfs"))
	install.Stderr = t.Output()
	program, err := install.Output()
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey) // The server also takes its only identity from these two.
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	directory, s3Port := t.TempDir(), reservePort(t)
	args := []string{
		"server", "-s3", "-dir=" + directory, "-ip=127.0.0.1", "-master.peers=none", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=100MiB", "-s3.port.iceberg=0", "-s3.port=" + s3Port,
	}
	for _, flag := range []string{"s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		args = append(args, fmt.Sprintf("-%s=%s", flag, reservePort(t)))
	}
	startProcess(t, exec.CommandContext(t.Context(), strings.TrimSpace(string(program)), args...), directory)

	endpoint := "http://127.0.0.1:" + s3Port
	t.Setenv("AWS_ENDPOINT_URL", endpoint)
	client := s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: "us-east-1", UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
	})
	daemontest.WaitUntil(t, "the S3 server accepts an object", func() error {
		_, _ = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(Bucket)}) // The upload shows the result.
		// The server's first conditional write waits about 15 s for its lock service.
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: aws.String(Bucket), Key: aws.String(rand.Text()), IfNoneMatch: aws.String("*"), Body: strings.NewReader("1"),
		})
		return err
	})
	return endpoint
}

func reservePort(t *testing.T) string {
	reservation, err := freeport.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(reservation.Release)
	return reservation.String()
}

func startProcess(t *testing.T, command *exec.Cmd, directory string) {
	logFile, err := os.Create(filepath.Join(directory, "server.log"))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Wait() // The end of the test's context has killed it.
		if content, _ := os.ReadFile(logFile.Name()); t.Failed() {
			t.Logf("end of the S3 server's log:\n%s", content[max(0, len(content)-2000):])
		}
	})
}
