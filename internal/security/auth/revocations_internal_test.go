package auth

import (
	"fmt"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
)

func newWatchedVerifier(watchCount int) (v *Verifier, endedIDs chan string) {
	v = &Verifier{config: Config{ReadClock: time.Now}, watches: map[string]map[*watch]struct{}{}}
	v.revocations.times, v.revocations.dueSubjects = map[string]map[string]int64{}, map[int64]map[string]struct{}{}
	grant, endedIDs := &Grant{}, make(chan string, watchCount)
	grant.claims.Subject, grant.claims.ExpiresAt = "bot", jwt.NewNumericDate(time.Now().Add(time.Hour))
	for index := range watchCount {
		id := fmt.Sprintf("team/open-%d", index)
		v.WatchRevocation(grant, Scope{ID: id}, func(*protocol.Error) { endedIDs <- id })
	}
	return v, endedIDs
}

// The event loop adds revocations, and Verifier.mutex is held while all watches are checked after a change of the keys.
func TestRevocationsDoNotWaitForTheChecksOfWatches(t *testing.T) {
	const count = 2000
	v, endedIDs := newWatchedVerifier(count)
	added, revokedAt := make(chan struct{}), time.Now().Unix()
	v.mutex.Lock()
	go func() {
		defer close(added)
		for index := range count {
			v.AddRevocation("bot", fmt.Sprintf("team/other-%d", index), revokedAt)
		}
		v.AddRevocation("bot", "team/open-7", revokedAt)
	}()
	select {
	case <-added:
	case <-time.After(time.Minute):
		t.Fatal("AddRevocation waits for Verifier.mutex")
	}
	v.mutex.Unlock()
	require.Equal(t, "team/open-7", <-endedIDs)
	require.Empty(t, endedIDs)
}

// BenchmarkScalingOfRevocations revokes a subject for count documents while it has count sessions on others.
func BenchmarkScalingOfRevocations(b *testing.B) {
	for _, count := range []int{2000, 20_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			v, _ := newWatchedVerifier(count)
			for b.Loop() {
				revokedAt := time.Now().Unix()
				for index := range count {
					v.AddRevocation("bot", fmt.Sprintf("team/other-%d", index), revokedAt)
				}
				v.recheckDueSubjects(revokedAt)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/entry")
		})
	}
}
