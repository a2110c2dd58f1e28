package recovery

import (
	"github.com/bivane/fabric/internal/format/prefetch"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// maxFingerprintCount fingerprints are 32 KiB, and take about 300 microseconds to answer.
	maxFingerprintCount = 2048
	// maxExchangeCallCount bounds what an exchange puts ahead of a link's other messages. At an RTT of
	// 200 ms it allows 160,000 replicas a second. Each document that is written before its answer needs a survey.
	maxExchangeCallCount = 16
	// The recoveries of prefetchDistance candidates take longer than the cache miss for a key.
	prefetchDistance = 8
)

// exchange asks one peer, in one pass, whether it has the fingerprints of the closed replicas that the two share.
type exchange struct {
	pass   *pass
	peer   *link.Peer
	unsent []*candidate
	// callCount is the number of calls that await their answers.
	callCount int
	state     exchangeState
	// version is the peer's boot at its first answer, and the removals at the start of the pass.
	version fenceVersion
}

type exchangeState uint8

const (
	exchangeUnanswered exchangeState = iota
	exchangeAnswered
	// exchangeFailed asks nothing more. The next pass tries again.
	exchangeFailed
)

// sendFingerprints sends full batches, and any other once the pass has found all its candidates.
func (e *exchange) sendFingerprints() {
	for len(e.unsent) > 0 && e.callCount < maxExchangeCallCount && (len(e.unsent) >= maxFingerprintCount || e.pass.isScanned) {
		count := min(len(e.unsent), maxFingerprintCount)
		asked := e.unsent[:count]
		e.unsent = e.unsent[count:]
		if e.state == exchangeFailed {
			e.handleMatches(asked, nil)
		} else {
			e.sendBatch(asked)
		}
	}
}

func (e *exchange) sendBatch(asked []*candidate) {
	batch := &wire.QueryBatch{Positions: make([]uint64, len(asked)), Hashes: make([]uint64, len(asked))}
	for index, next := range asked {
		batch.Positions[index], batch.Hashes[index] = next.Position, next.Hash
	}
	e.callCount++
	e.peer.Call(&wire.Message{Body: &wire.Message_QueryBatch{QueryBatch: batch}}, queryTimeout, func(reply *wire.Message, _ error) {
		matches := reply.GetReportBatch().GetMatches()
		if len(matches) != len(asked) {
			matches = nil
			e.markFailed()
		} else if e.state == exchangeUnanswered {
			e.state, e.version.bootID = exchangeAnswered, e.peer.BootID()
		}
		// The fences that came with the answer must outlast a crash before a replica counts as repaired (rule 9).
		e.pass.links.State().RunWhenDurable(func() {
			e.callCount--
			e.handleMatches(asked, matches)
			e.sendFingerprints()
			e.pass.resumeSweep()
		})
	}).ExtendWhileBusy()
}

// handleMatches takes the answer for asked, which is nil if there is none.
func (e *exchange) handleMatches(asked []*candidate, matches []wire.FingerprintMatch) {
	for index, next := range asked {
		if index+prefetchDistance < len(asked) {
			prefetch.String(asked[index+prefetchDistance].key)
		}
		result := outcomeUnanswered
		if matches != nil {
			result = getOutcome(matches[index])
		}
		e.pass.addOutcome(next, result)
	}
}

func (e *exchange) markFailed() {
	if e.state != exchangeFailed {
		e.state = exchangeFailed
		e.pass.noteMissedQuery(e.peer)
	}
}

// isFenced reports whether the peer has restarted since its first answer, or a node has been removed (rule 9).
func (e *exchange) isFenced() bool { return e.version != e.pass.fences.getVersion(e.peer) }
