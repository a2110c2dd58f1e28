// Package seaweedfs starts a real S3 server on loopback, for tests. `make seaweedfs` installs it.
package seaweedfs

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/launcher"
)

const (
	bucket, accessKey, secretKey = "archive", "test-access-key", "test-secret-key"
	startTimeout                 = 2 * time.Minute
)

// getExecutable returns the variable WEED, or else the path at which the Makefile installs the program.
func getExecutable() string {
	_, source, _, _ := runtime.Caller(0)
	return cmp.Or(os.Getenv("WEED"), filepath.Join(filepath.Dir(source), "../../../bin/tools/seaweedfs/bin/weed"))
}

// Start runs a server until the end of the test, sets its credentials in the environment, and returns the URL of a prefix in its bucket.
func Start(t testing.TB) (archiveURL string) {
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	ports, err := launcher.ReservePorts(len(portFlags))
	require.NoError(t, err)
	t.Cleanup(func() { ports.Close() })
	directory := t.TempDir()
	arguments := []string{
		"server", "-s3", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0",
	}
	for index, name := range portFlags {
		arguments = append(arguments, fmt.Sprintf("-%s=%d", name, ports.First+index))
	}
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), getExecutable(), arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, &output, &output
	require.NoError(t, command.Start(), "install SeaweedFS with `make seaweedfs`, or set WEED")
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() { // The end of the test has killed it.
			t.Logf("the end of the output of SeaweedFS:\n%s", output.Bytes()[max(0, output.Len()-4000):])
		}
	})

	endpoint := fmt.Sprint("http://127.0.0.1:", ports.First)
	client := s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &endpoint, UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
		}),
	})
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucket)})
		assert.NoError(c, err)
	}, startTimeout, 200*time.Millisecond)
	// The first write waits until the volume server has registered.
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("ready"), Body: bytes.NewReader(make([]byte, 4096))})
		assert.NoError(c, err)
	}, startTimeout, 200*time.Millisecond)
	return fmt.Sprintf("s3://%s/prefix?endpoint=%s", bucket, endpoint)
}
