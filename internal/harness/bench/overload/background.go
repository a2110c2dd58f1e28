package overload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/harness/launcher"
)

// The stored documents of a background load have storedEditBytes each. One in every largeDocumentPeriod
// instead has a snapshot of storedSnapshotBytes.
const (
	storedEditBytes     = 50_000
	storedSnapshotBytes = 20_000_000
	largeDocumentPeriod = 500
	// closingDuration lets the owners close the stored documents.
	closingDuration = 25 * time.Second
	// rewriteInterval is the time between two writes that keep the store compacting, which makes 10 MB/s.
	rewriteInterval  = 5 * time.Millisecond
	deletionInterval = 50 * time.Millisecond
	// An import needs documents without a replica at the target, so they start at the last of importSiteCount sites.
	importSiteCount = 8
)

func (r *run) getDocumentPath(index int) string { return "/v1/docs/" + r.getDocumentID(index) }

// sendWithRetries sends bodyBytes of random data.
func (c *httpClient) sendWithRetries(ctx context.Context, method, path string, bodyBytes int) error {
	body := make([]byte, bodyBytes)
	rand.Read(body)
	return retryRequest(ctx, func() error { return c.sendRequest(ctx, method, path, body, io.Discard) })
}

func (r *run) storeDocuments(ctx context.Context, owner *launcher.Node) error {
	writer := newHTTPClient(owner.ClientURL, r.loadToken)
	err := forEachIndex(r.DocumentCount, func(index int) error {
		return writer.sendWithRetries(ctx, http.MethodPost, r.getDocumentPath(index)+"/edits", storedEditBytes)
	})
	for index := 0; index < r.DocumentCount && err == nil; index += largeDocumentPeriod {
		err = writer.sendWithRetries(ctx, http.MethodPut, r.getDocumentPath(index)+"/snapshot?seq=1", storedSnapshotBytes)
	}
	sleep(ctx, closingDuration)
	return err
}

func (r *run) writeBackup(ctx context.Context, _ int) error {
	_, err := r.cluster.RunCommand(ctx, "backup", filepath.Join(r.directory, "backup"), "--admin-url", r.target.AdminURL)
	return err
}

func (r *run) prepareBackup(ctx context.Context) (*workload, error) {
	return newBurst(ctx, 1, r.writeBackup), r.storeDocuments(ctx, r.target)
}

func (r *run) prepareRestore(ctx context.Context) (*workload, error) {
	return newBurst(ctx, 1, func(ctx context.Context, _ int) error {
		_, err := r.cluster.RunCommand(ctx, "restore", filepath.Join(r.directory, "backup"), "--admin-url", r.target.AdminURL,
			"--prefix", "stored-", "--add-prefix", "restored-")
		return err
	}), errors.Join(r.storeDocuments(ctx, r.target), r.writeBackup(ctx, 0))
}

// prepareRepair empties the disk of a follower, to which the target then sends every document.
func (r *run) prepareRepair(ctx context.Context) (*workload, error) {
	follower := r.cluster.Nodes()[siteCount-1]
	return newBurst(ctx, 1, func(ctx context.Context, _ int) error {
		initialCount := countReplicas(ctx, follower)
		err := errors.Join(follower.Kill(), follower.WipeDisk(), follower.Start())
		for err == nil && countReplicas(ctx, follower) < initialCount {
			sleep(ctx, probeInterval)
			err = ctx.Err()
		}
		return err
	}), r.storeDocuments(ctx, r.target)
}

var replicaCountPattern = regexp.MustCompile(`(?m)^bivane_stored_replicas (\d+)$`)

// countReplicas returns 0 if node does not answer.
func countReplicas(ctx context.Context, node *launcher.Node) (replicaCount int) {
	var metrics strings.Builder
	err := newHTTPClient(node.AdminURL, node.Admin().Token).sendRequest(ctx, http.MethodGet, "/metrics", nil, &metrics)
	if match := replicaCountPattern.FindStringSubmatch(metrics.String()); err == nil && match != nil {
		replicaCount, _ = strconv.Atoi(match[1])
	}
	return replicaCount
}

func (r *run) prepareImport(ctx context.Context) (*workload, error) {
	source := r.cluster.Nodes()[importSiteCount-1]
	mover := newHTTPClient(source.ClientURL, r.loadToken)
	return newBurst(ctx, 1, func(ctx context.Context, _ int) error {
		return forEachIndex(r.DocumentCount, func(index int) error {
			return mover.sendWithRetries(ctx, http.MethodPost, fmt.Sprintf("%s/move?site=%s", r.getDocumentPath(index), r.target.Site), 0)
		})
	}), r.storeDocuments(ctx, source)
}

// repeatForDuration runs operation once in each interval, for the duration of the run or maxCount times.
func (r *run) repeatForDuration(ctx context.Context, interval time.Duration, maxCount int, operation func(index int) error) *workload {
	return newBurst(ctx, 1, func(ctx context.Context, _ int) error {
		startedAt := time.Now()
		return forEachIndex(min(maxCount, int(r.Duration/interval)), func(index int) error {
			sleep(ctx, time.Until(startedAt.Add(time.Duration(index)*interval)))
			return operation(index)
		})
	})
}

func (r *run) prepareErasure(ctx context.Context) (*workload, error) {
	return r.repeatForDuration(ctx, deletionInterval, r.DocumentCount, func(index int) error {
		return r.http.sendWithRetries(ctx, http.MethodDelete, r.getDocumentPath(index), 0)
	}), r.storeDocuments(ctx, r.target)
}

func (r *run) prepareStorageCompaction(ctx context.Context) (*workload, error) {
	return r.repeatForDuration(ctx, rewriteInterval, math.MaxInt, func(index int) error {
		return r.http.sendWithRetries(ctx, http.MethodPost, r.getDocumentPath(index)+"/edits", storedEditBytes)
	}), r.storeDocuments(ctx, r.target)
}
