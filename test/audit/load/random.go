package load

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"sync"
	"time"
)

type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}

func selectElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (w *workload) selectNode() Node {
	for {
		if node := selectElement(w.random, w.Nodes); w.IsRemoved == nil || !w.IsRemoved(node.Site) {
			return node
		}
	}
}

func (w *workload) selectHotDocument() string {
	return w.hotDocuments[rand.NewZipf(w.random, 1.1, 1, uint64(len(w.hotDocuments)-1)).Uint64()]
}

func (w *workload) drawBoolean(probability float64) bool { return w.random.Float64() < probability }

func (w *workload) drawDuration(mean time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(2 * mean)))
}

// sleepAround sleeps for a random duration, and reports whether ctx is still active.
func (w *workload) sleepAround(ctx context.Context, mean time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(w.drawDuration(mean)):
	}
	return ctx.Err() == nil
}

// generateData returns the same bytes for the same label. One result in 256 has 200 kB.
func generateData(label string) []byte {
	seed := sha256.Sum256([]byte(label))
	size := 16 + int(seed[0])
	if seed[1] == 0 {
		size = 200_000
	}
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}
