package replication

import (
	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/prefetch"
	"github.com/bivane/fabric/internal/format/wire"
)

// expectedBatchSize is small, because the last keys of a turn fill no batch.
const expectedBatchSize = 8

// Prefetcher is a StateMachine that can prefetch its memory.
type Prefetcher interface {
	// Prefetch prefetches the state machine's own object, and must not read it.
	Prefetch()
	// PrefetchReferences prefetches the objects to which that points.
	PrefetchReferences()
}

// prefetchRecipients prefetches the replicas or stored states that messages are for. It takes at most prefetch.MaxBatchSize messages.
func (e *Engine) prefetchRecipients(messages []*wire.Message) {
	for _, message := range messages {
		prefetch.Object(message)
	}
	for _, message := range messages {
		prefetch.String(message.Key)
		prefetch.Object(message.GetRaft())
	}
	var keys [prefetch.MaxBatchSize]string
	keyCount := 0
	for _, message := range messages {
		switch message.Body.(type) {
		case *wire.Message_Raft, *wire.Message_Request:
			keys[keyCount] = message.Key
			keyCount++
		}
	}
	e.prefetchKeys(keys[:keyCount])
}

// ExpectRequest notes that a request for key follows later in this turn. The engine prefetches for such keys in batches.
func (e *Engine) ExpectRequest(key string) {
	if e.expectedKeys = append(e.expectedKeys, key); len(e.expectedKeys) == expectedBatchSize {
		e.prefetchKeys(e.expectedKeys)
		e.expectedKeys = e.expectedKeys[:0]
	}
}

// prefetchKeys prefetches the replica of each of keys, or else its stored state. It overwrites keys.
func (e *Engine) prefetchKeys(keys []string) {
	var replicas [prefetch.MaxBatchSize]*Replica
	loaded, closedKeys := replicas[:0], keys[:0]
	for _, key := range keys {
		if replica := e.replicas[key]; replica != nil {
			loaded = append(loaded, replica)
		} else {
			closedKeys = append(closedKeys, key)
		}
	}
	prefetchReplicas(loaded)
	e.catalog.PrefetchStates(closedKeys)
}

// prefetchReplicas prefetches what a step of each of replicas reads.
func prefetchReplicas(replicas []*Replica) {
	for _, r := range replicas {
		prefetch.Object(r)
	}
	for _, r := range replicas {
		prefetch.String(r.key)
		catalog.PrefetchState(r.state)
		prefetch.Object(r.leadership)
		prefetch.Object(r.core.Leader())
		if machine, canPrefetch := r.applier.machine.(Prefetcher); canPrefetch {
			machine.Prefetch()
		}
	}
	for _, r := range replicas {
		if leader := r.core.Leader(); leader != nil {
			leader.PrefetchProgress()
		}
		if machine, canPrefetch := r.applier.machine.(Prefetcher); canPrefetch {
			machine.PrefetchReferences()
		}
	}
}
