package kerneltcp

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/emulation"
)

const (
	editBytes = 10_000
	// idleDuration between opens is long enough for CUBIC to restart its slow start.
	idleDuration   = 3 * time.Second
	typingInterval = 20 * time.Millisecond
)

// Run starts a cluster, runs the workload, and prints its latencies. The first site owns every document.
func Run(ctx context.Context, options *Options, output io.Writer) error {
	c := &cluster{Options: options}
	defer c.close()
	if err := c.start(ctx); err != nil {
		return err
	}
	if options.Workload == "acks" {
		return c.measureAcks(ctx, output, func() error { return emulation.Sleep(ctx, options.Duration) })
	}
	for index := range options.DocumentCount {
		if err := c.writeDocument(ctx, index); err != nil {
			return err
		}
	}
	if options.Workload == "opens" {
		return c.measureOpens(ctx, output)
	}
	return c.measureAcks(ctx, output, func() error { return c.downloadDocuments(ctx, output) })
}

// writeDocument writes bytes that do not compress.
func (c *cluster) writeDocument(ctx context.Context, index int) error {
	session, err := c.clients[0].Open(fmt.Sprint(index), client.SessionOptions{})
	if err != nil {
		return err
	}
	data := make([]byte, c.DocumentBytes)
	rand.Read(data)
	for edit := range slices.Chunk(data, editBytes) {
		if _, err := session.Submit(edit); err != nil {
			return err
		}
	}
	return session.Flush(ctx)
}

func (c *cluster) readDocument(ctx context.Context, reader *client.Client, index int) error {
	result, err := reader.ReadAll(ctx, fmt.Sprint(index), 0)
	if expectedCount := (c.DocumentBytes + editBytes - 1) / editBytes; err == nil && len(result.Edits) != expectedCount {
		return fmt.Errorf("document %d has %d edits, expected %d", index, len(result.Edits), expectedCount)
	}
	return err
}

// measureOpens reads each document once in the other region. The time excludes the search for its owner.
func (c *cluster) measureOpens(ctx context.Context, output io.Writer) error {
	var latencies []time.Duration
	reader := c.clients[regionSiteCount]
	for index := range c.DocumentCount {
		_, err := reader.Locate(ctx, fmt.Sprint(index))
		if err := errors.Join(err, emulation.Sleep(ctx, idleDuration)); err != nil {
			return err
		}
		startedAt := time.Now()
		if err := c.readDocument(ctx, reader, index); err != nil {
			return err
		}
		latencies = append(latencies, time.Since(startedAt).Round(time.Millisecond))
	}
	fmt.Fprintln(output, "in order:", latencies)
	printLatencies(output, "opens", latencies)
	return nil
}

// downloadDocuments has each site of the other region read every document.
func (c *cluster) downloadDocuments(ctx context.Context, output io.Writer) error {
	var group errgroup.Group
	startedAt := time.Now()
	for _, reader := range c.clients[regionSiteCount:] {
		group.Go(func() (err error) {
			for index := 0; index < c.DocumentCount && err == nil; index++ {
				err = c.readDocument(ctx, reader, index)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(output, "downloads: %.1f Mbit/s\n", float64(8*regionSiteCount*c.DocumentCount*c.DocumentBytes)/1e6/time.Since(startedAt).Seconds())
	return nil
}

// measureAcks types at the first site for as long as runLoad runs.
func (c *cluster) measureAcks(ctx context.Context, output io.Writer, runLoad func() error) error {
	session, err := c.clients[0].Open("typist", client.SessionOptions{})
	if err != nil {
		return err
	}
	if _, err := session.Append(ctx, []byte("a")); err != nil {
		return err
	}
	var latencies []time.Duration
	loadResult := make(chan error, 1)
	go func() { loadResult <- runLoad() }()
	for len(loadResult) == 0 || len(latencies) == 0 {
		startedAt := time.Now()
		if _, err := session.Append(ctx, []byte("a")); err != nil {
			return err
		}
		latencies = append(latencies, time.Since(startedAt).Round(100*time.Microsecond))
		time.Sleep(typingInterval - time.Since(startedAt))
	}
	printLatencies(output, "acks", latencies)
	return <-loadResult
}

func printLatencies(output io.Writer, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	count := len(latencies)
	fmt.Fprintf(output, "%d %s: p50 %v, p99 %v, max %v\n", count, name, latencies[count/2], latencies[count*99/100], latencies[count-1])
}
