package simulation

import (
	"context"
	"io"
	"iter"
	"runtime"
)

// RunSeeds calls run for count seeds from firstSeed on, on every core, and yields the results in seed order.
// It starts no more seeds once ctx has ended.
func RunSeeds(ctx context.Context, firstSeed, count uint64, run func(seed uint64, trace io.Writer) Result) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		slots := make(chan struct{}, runtime.GOMAXPROCS(0))
		results := make(chan chan Result, 16*cap(slots))
		go func() {
			defer close(results)
			for offset := uint64(0); offset < count && ctx.Err() == nil; offset++ {
				result := make(chan Result, 1)
				select {
				case results <- result:
				case <-ctx.Done():
					return
				}
				slots <- struct{}{}
				go func() {
					result <- run(firstSeed+offset, nil)
					<-slots
				}()
			}
		}()
		for result := range results {
			select {
			case finished := <-result:
				if !yield(finished) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}
