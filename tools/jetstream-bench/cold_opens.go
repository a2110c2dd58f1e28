package main

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client"
)

const (
	concurrentOpenCount = 700
	// closeDelay is enough for the owners to close every document, and for the stores to flush.
	closeDelay = 45 * time.Second
)

// passResult describes one open and edit of every document. Its CPU time is that of all three servers.
type passResult struct {
	PerSecond       int `json:"per_second"`
	CPUMicroseconds int `json:"cpu_us"`
}

// measureColdOpens creates the documents, lets them close, and prints the cost of editing each once.
func (f *fabricSystem) measureColdOpens(ctx context.Context, servers *cluster) error {
	creations, err := f.editEachDocument(ctx, servers, 1000)
	if err != nil {
		return err
	}
	time.Sleep(closeDelay)
	var profiles errgroup.Group
	servers.startProfiles(&profiles)
	opens, err := f.editEachDocument(ctx, servers, 100)
	if err := errors.Join(err, profiles.Wait()); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]passResult{"creation": creations, "cold_open": opens})
}

func (f *fabricSystem) editEachDocument(ctx context.Context, servers *cluster, editBytes int) (passResult, error) {
	startSeconds, _, startError := servers.measureUsage()
	startedAt := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentOpenCount)
	for _, index := range rand.Perm(servers.documentCount) {
		group.Go(func() error {
			session, err := f.clients[index%serverCount].Open(strconv.Itoa(index), client.SessionOptions{})
			if err != nil {
				return err
			}
			defer session.Close()
			data := make([]byte, editBytes)
			cryptorand.Read(data)
			_, err = session.Append(ctx, data)
			return err
		})
	}
	err := group.Wait()
	endSeconds, _, endError := servers.measureUsage()
	count := float64(servers.documentCount)
	return passResult{int(count / time.Since(startedAt).Seconds()), int((endSeconds - startSeconds) * 1e6 / count)}, errors.Join(err, startError, endError)
}
