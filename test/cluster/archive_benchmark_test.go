package cluster_test

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/harness/seaweedfs"
	"github.com/bivane/fabric/internal/storage/objectstore"
)

var (
	archivedCount = flag.Int("archived-documents", 40000, "documents of BenchmarkRestoreFromArchive")
	usesBucket    = flag.Bool("archive-bucket", false, "make BenchmarkRestoreFromArchive use SeaweedFS in place of a directory")
)

// BenchmarkRestoreFromArchive restores documents of one 2 KB edit into new clusters of several sizes, which archive them again.
func BenchmarkRestoreFromArchive(b *testing.B) {
	sourceURL := objectstore.FormatDirectoryURL(b.TempDir())
	if *usesBucket {
		sourceURL = seaweedfs.Start(b)
	}
	startCluster := func(b *testing.B, siteCount int, archiveURL string) *launcher.Cluster {
		return launchertest.Start(b, launcher.Config{
			Map: launchertest.SelectSites(b, siteCount), Processors: 2, EmulateDisk: true, ArchiveURL: archiveURL, ArchiveInterval: 10 * time.Second,
		})
	}
	source := startCluster(b, 12, sourceURL)
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost, http.DefaultTransport.(*http.Transport).MaxIdleConns = 256, 0
	var writers errgroup.Group
	writers.SetLimit(768)
	for index := range *archivedCount {
		writers.Go(func() error {
			url := fmt.Sprintf("%s/v1/docs/doc-%d/edits?client_id=c&client_seq=1", source.Nodes()[index%12].ClientURL, index)
			for {
				if err := sendWithRetries(b.Context(), http.MethodPost, url, strings.Repeat(fmt.Sprintf("%8d", index), 256), nil); err == nil || !strings.HasPrefix(err.Error(), "HTTP 429") {
					return err
				}
				time.Sleep(time.Second)
			}
		})
	}
	require.NoError(b, writers.Wait())
	for slices.ContainsFunc(source.Nodes(), func(node *launcher.Node) bool { return !isArchived(node.AdminURL) }) {
		time.Sleep(time.Second)
	}
	source.Close()

	for _, siteCount := range []int{4, 12} {
		b.Run(fmt.Sprint(siteCount, "-nodes"), func(b *testing.B) {
			target := startCluster(b, siteCount, objectstore.FormatDirectoryURL(b.TempDir()))
			runRestore := func(arguments ...string) time.Duration {
				startedAt := time.Now()
				output, err := target.RunCommand(b.Context(), append([]string{"restore", "--archive-url", sourceURL}, arguments...)...)
				require.NoError(b, err, "%s", output)
				return time.Since(startedAt)
			}
			b.ReportMetric(runRestore("--document=doc-1", "--add-prefix=copy-").Seconds(), "s/one-document")
			b.ReportMetric(float64(*archivedCount)/runRestore().Seconds(), "documents/s")
			b.ReportMetric(0, "ns/op")
		})
	}
}
