//go:build long

package ops

import (
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// startS3 runs SeaweedFS on loopback, and returns what nodes need to archive there.
func startS3(t *testing.T) harness.Options {
	listeners := strings.Fields("s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc")
	addrs, err := dev.FreeAddrs(len(listeners))
	require.NoError(t, err)
	dir := harness.Folder(t, map[string]string{
		"s3.json": `{"identities": [{"name": "test", "credentials": [{"accessKey": "id", "secretKey": "secret"}], "actions": ["Admin", "Read", "Write", "List"]}]}`,
	})
	args := strings.Fields("server -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=128 -volume.max=64 -s3 -s3.port.iceberg=0")
	for i, listener := range listeners {
		args = append(args, "-"+listener+"="+strings.TrimPrefix(addrs[i], "127.0.0.1:"))
	}
	server := exec.CommandContext(t.Context(), "weed", append(args, "-dir="+dir, "-s3.config="+filepath.Join(dir, "s3.json"))...)
	server.Dir = dir
	require.NoError(t, server.Start(), "`make test-long` installs SeaweedFS")
	t.Cleanup(func() { _ = server.Wait() })
	address := addrs[0]
	s3, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4("id", "secret", "")})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return s3.MakeBucket(t.Context(), "archive", minio.MakeBucketOptions{}) == nil }, harness.Patience, time.Second)
	return harness.Options{
		NodeFlags: []string{"--archive", "s3://archive/tidewell?endpoint=http://" + address, "--archive-key-file", keyFile(t, "right")},
		Env:       []string{"AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=secret"},
	}
}

// One app has rows, files, a domain and a token. The others have a release and a variable of their own.
func TestAThousandAppsComeBackFromS3(t *testing.T) {
	const others = 999
	opts := startS3(t)
	lost := harness.Start(t, opts)
	fillShop(t, lost)
	api := lost.API(lost.Live())
	bundle, err := api.UploadFolder(t.Context(), harness.Folder(t, map[string]string{"file": "shared"}), nil, nil)
	require.NoError(t, err)
	var deploys errgroup.Group
	deploys.SetLimit(8)
	for i := range others {
		deploys.Go(func() error {
			change := client.Change{Code: &client.Code{Bundle: bundle, Web: []string{"true"}}, SetEnv: map[string]string{"NUMBER": fmt.Sprint(i)}, NoStart: true}
			_, err := api.Deploy(t.Context(), fmt.Sprint("app-", i), change, io.Discard)
			return err
		})
	}
	require.NoError(t, deploys.Wait())
	for i := range others {
		awaitArchived(lost, fmt.Sprint("app-", i))
	}
	lost.Kill()

	c, began := harness.Start(t, opts), time.Now()
	restore := exec.CommandContext(t.Context(), c.Binary, "restore-cluster")
	restore.Env = c.Command().Env
	output, err := restore.CombinedOutput()
	require.NoError(t, err, "%s", output[max(0, len(output)-2000):])
	t.Log("restored in", time.Since(began))
	requireShop(t, c, "shop")
	api = c.API(c.Live())
	for i := range others {
		releases, err := api.Releases(t.Context(), fmt.Sprint("app-", i))
		require.NoError(t, err)
		require.Equal(t, []string{bundle, fmt.Sprint(i)}, []string{releases[0].Bundle, releases[0].Env["NUMBER"]})
	}
}

func TestWritesThatACrashLeftWithoutAPointAreArchived(t *testing.T) {
	t.Parallel()
	c := crashAfterAWrite(t)
	require.Eventually(t, func() bool { return c.Status("idle").Archive.Lag == 0 }, 3*time.Minute, time.Second)
	c.Tidewell("restore-cluster", "--app", "idle", "--as", "copy")
	require.Equal(t, "word-last", wordsOf(c, "copy"))
}
