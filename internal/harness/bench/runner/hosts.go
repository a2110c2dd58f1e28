package runner

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/emulation"
)

// Hosts send each other no commands. Each appends the time at which it is ready, or has finished, to
// a document in the cluster under test, and reads the times of the others from there.
const (
	startedDocumentID  = "bivane-bench:started"
	readyDocumentID    = "bivane-bench:ready"
	finishedDocumentID = "bivane-bench:finished"

	barrierTimeout      = 30 * time.Minute
	barrierPollInterval = 250 * time.Millisecond
	// barrierRequestTimeout ends the wait if the cluster no longer works.
	barrierRequestTimeout = 5 * time.Minute
	// barrierDelay is the time in which every host notices the last arrival.
	barrierDelay = 3 * time.Second
)

// waitForOtherStarts keeps this host's load from delaying the start of another.
func (r *runner) waitForOtherStarts(ctx context.Context) error {
	if len(r.Hosts) > 1 {
		if _, err := r.passBarrier(ctx, startedDocumentID); err != nil {
			return fmt.Errorf("wait until the other hosts have started: %w", err)
		}
	}
	return nil
}

// agreeOnStart returns the start of warmup: StartAt, or later if any host is not ready by then.
func (r *runner) agreeOnStart(ctx context.Context) (time.Time, error) {
	start := time.Now().Add(startDelay)
	if len(r.Hosts) > 1 {
		lastArrival, err := r.passBarrier(ctx, readyDocumentID)
		if err != nil {
			return start, fmt.Errorf("wait until the other hosts are ready: %w", err)
		}
		start = lastArrival.Add(barrierDelay)
	}
	if start.Before(r.StartAt) {
		start = r.StartAt
	}
	if !r.StartAt.IsZero() {
		r.printf("warmup starts at %s", start.Local().Format(time.TimeOnly))
	}
	return start, nil
}

// waitForOtherHosts keeps this host's nodes running while other hosts verify their documents.
func (r *runner) waitForOtherHosts(ctx context.Context) {
	if len(r.Hosts) <= 1 {
		return
	}
	if _, err := r.passBarrier(ctx, finishedDocumentID); err != nil {
		r.printf("warning: wait until the other hosts have finished: %v", err)
	}
	_ = emulation.Sleep(ctx, barrierDelay) // The caller checks ctx.
}

// passBarrier returns the time of the last host's arrival.
func (r *runner) passBarrier(ctx context.Context, documentID string) (time.Time, error) {
	r.printf("waiting for the other hosts")
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	connection, err := r.connectToCluster()
	if err != nil {
		return time.Time{}, err
	}
	defer connection.Close()
	var arrivals []time.Time
	for err = r.announceArrival(ctx, connection, documentID); err == nil; {
		if arrivals, err = readArrivals(ctx, connection, documentID); len(arrivals) >= len(r.Hosts) {
			return slices.MaxFunc(arrivals, time.Time.Compare), nil
		}
		_ = emulation.Sleep(ctx, barrierPollInterval) // The next read returns the error of ctx.
	}
	return time.Time{}, err
}

func (r *runner) connectToCluster() (*client.Client, error) {
	config := client.Config{Token: func(context.Context, string) (string, error) { return r.cluster.Token(), nil }, TLSConfig: r.cluster.TLSConfig()}
	for _, index := range r.plan.Neighbours[r.nodes[0].SiteIndex] {
		first := r.cluster.SiteNodes(index)[0]
		config.Sites = append(config.Sites, client.Site{
			Name: first.Site, FailureDomain: first.FailureDomain, URLs: []string{first.ClientURL},
		})
	}
	return client.New(config)
}

func (r *runner) announceArrival(ctx context.Context, connection *client.Client, documentID string) error {
	ctx, cancel := context.WithTimeout(ctx, barrierRequestTimeout)
	defer cancel()
	session, err := connection.Open(documentID, client.SessionOptions{ClientID: "host-" + strconv.Itoa(r.HostIndex), SkipHistory: true})
	if err != nil {
		return err
	}
	defer session.Close()
	_, err = session.Append(ctx, time.Now().AppendFormat(nil, time.RFC3339Nano))
	return err
}

func readArrivals(ctx context.Context, connection *client.Client, documentID string) ([]time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, barrierRequestTimeout)
	defer cancel()
	content, err := connection.ReadAll(ctx, documentID, 0)
	if err != nil {
		return nil, err
	}
	arrivals := make([]time.Time, len(content.Edits))
	for index, edit := range content.Edits {
		if err := arrivals[index].UnmarshalText(edit.Data); err != nil {
			return nil, err
		}
	}
	return arrivals, nil
}
