package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"sort"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"
)

const (
	minEditBytes, maxEditBytes = 20, 200
	// outstandingPerEditor gives a busy document enough editors that no client window limits it.
	outstandingPerEditor = 128
	setupConcurrency     = 64
	progressInterval     = 10_000
	ackTimeout           = time.Minute
)

type result struct {
	System        string `json:"system"`
	Documents     int    `json:"documents"`
	SetupSeconds  int    `json:"setup_seconds"`
	AcksPerSecond int    `json:"acks_per_second"`
	AckP50Ms      int64  `json:"ack_p50_ms"`
	AckP99Ms      int64  `json:"ack_p99_ms"`
	// The remaining figures are sums over the three servers.
	CPUMicrosecondsPerEdit float64 `json:"cpu_us_per_edit"`
	CPUPercent             int     `json:"cpu_percent"`
	ResidentMB             int     `json:"rss_mb"`
}

// load is a closed loop: each ack causes one edit on a newly drawn document.
type load struct {
	options
	random            *rand.Rand
	payload           []byte
	cumulativeWeights []float64
	editors           [][]editor
	completions       chan completion
	sentCount         uint64
}

type completion struct {
	latency time.Duration
	err     error
}

func prepareLoad(ctx context.Context, o options, target system) (*load, error) {
	l := &load{
		options: o, random: rand.New(rand.NewPCG(o.seed, 0)), payload: make([]byte, 64<<20),
		editors: make([][]editor, o.documentCount), completions: make(chan completion, o.outstandingCount),
	}
	cryptorand.Read(l.payload)
	getWeight := func(index int) float64 { return math.Pow(float64(index+1), -o.zipfExponent) }
	totalWeight := 0.0
	for index := range o.documentCount {
		totalWeight += getWeight(index)
		l.cumulativeWeights = append(l.cumulativeWeights, totalWeight)
	}
	createdCount, err := sumOverDocuments(ctx, o.documentCount, func(index int) (_ uint64, err error) {
		editorCount := 1 + int(getWeight(index)/totalWeight*float64(o.outstandingCount)/outstandingPerEditor)
		l.editors[index], err = target.createDocument(ctx, index, editorCount)
		if index%progressInterval == progressInterval-1 {
			log.Printf("created document %d of %d", index+1, o.documentCount)
		}
		return 1, err
	})
	if err != nil {
		return nil, fmt.Errorf("created only %d of %d documents: %w", createdCount, o.documentCount, err)
	}
	return l, nil
}

// sumOverDocuments calls visit concurrently, and adds the results of the calls that succeed.
func sumOverDocuments(ctx context.Context, documentCount int, visit func(index int) (uint64, error)) (uint64, error) {
	var sum atomic.Uint64
	var group errgroup.Group
	for first := range setupConcurrency {
		group.Go(func() error {
			for index := first; index < documentCount && ctx.Err() == nil; index += setupConcurrency {
				value, err := visit(index)
				if err != nil {
					return err
				}
				sum.Add(value)
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	return sum.Load(), err
}

func (l *load) sendEdit() error {
	editors := l.editors[sort.SearchFloat64s(l.cumulativeWeights, l.random.Float64()*l.cumulativeWeights[l.documentCount-1])]
	data := l.payload[l.random.IntN(len(l.payload)-maxEditBytes):][:minEditBytes+l.random.IntN(maxEditBytes-minEditBytes+1)]
	sentAt := time.Now()
	l.sentCount++
	return editors[l.random.IntN(len(editors))](data, func(err error) { l.completions <- completion{time.Since(sentAt), err} })
}

func (l *load) receiveAck(ctx context.Context) (time.Duration, error) {
	select {
	case completed := <-l.completions:
		return completed.latency, completed.err
	case <-ctx.Done():
		return 0, fmt.Errorf("wait for an ack: %w", ctx.Err())
	}
}

// runLoop returns the latencies, in microseconds, of the acks that arrive within duration.
func (l *load) runLoop(ctx context.Context, duration time.Duration) (*hdrhistogram.Histogram, error) {
	latencies := hdrhistogram.New(1, time.Hour.Microseconds(), 3)
	for start := time.Now(); ; {
		latency, err := l.receiveAck(ctx)
		if err == nil {
			err = l.sendEdit()
		}
		if err != nil || time.Since(start) > duration {
			return latencies, err
		}
		_ = latencies.RecordValue(latency.Microseconds()) // ackTimeout keeps it in range.
	}
}

func (l *load) measureThroughput(ctx context.Context, servers *cluster, measured *result) error {
	ctx, cancel := context.WithTimeout(ctx, l.warmup+l.duration+ackTimeout)
	defer cancel()
	for range l.outstandingCount {
		if err := l.sendEdit(); err != nil {
			return err
		}
	}
	if _, err := l.runLoop(ctx, l.warmup); err != nil {
		return err
	}
	var profiles errgroup.Group
	servers.startProfiles(&profiles)
	startSeconds, _, err := servers.measureUsage()
	if err != nil {
		return err
	}
	latencies, err := l.runLoop(ctx, l.duration)
	if err != nil {
		return err
	}
	endSeconds, residentBytes, err := servers.measureUsage()
	if err != nil {
		return err
	}
	ackCount, cpuSeconds := float64(latencies.TotalCount()), endSeconds-startSeconds
	measured.AcksPerSecond = int(ackCount / l.duration.Seconds())
	measured.ResidentMB = residentBytes >> 20
	measured.AckP50Ms = latencies.ValueAtPercentile(50) / 1000
	measured.AckP99Ms = latencies.ValueAtPercentile(99) / 1000
	measured.CPUMicrosecondsPerEdit = math.Round(cpuSeconds*1e7/ackCount) / 10
	measured.CPUPercent = int(100 * cpuSeconds / l.duration.Seconds())
	return profiles.Wait()
}

// verifyStored waits for the outstanding acks, and compares their total with the stored edits.
func (l *load) verifyStored(ctx context.Context, target system) error {
	ctx, cancel := context.WithTimeout(ctx, l.setupTimeout)
	defer cancel()
	for range l.outstandingCount {
		if _, err := l.receiveAck(ctx); err != nil {
			return err
		}
	}
	storedCount, err := target.countEdits(ctx, l.documentCount)
	if err == nil && storedCount != l.sentCount {
		return fmt.Errorf("%d edits were acknowledged, but %d are stored", l.sentCount, storedCount)
	}
	return err
}
