package recovery

import (
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Prioritize surveys the replica of key now, because something waits for it.
func (r *Recovery) Prioritize(key string) {
	if running := r.surveys[key]; running != nil {
		running.markUrgent()
		return
	}
	if r.demanded[key] {
		return
	}
	r.demanded[key] = true
	r.startSurvey(key, nil, func(isSettled bool) {
		r.retryUnlessSettled(isSettled)
		r.env.Clock.AfterFunc(demandRetryDelay, func() { delete(r.demanded, key) })
	})
}

// joinDemand recovers this node's replicas at the same time as the asker's, which will need their votes.
// One that began at the vote request would take as long again, and then count its vote in that term as spent.
func (r *Recovery) joinDemand(queries []*wire.Query) {
	for _, query := range queries {
		// Blocked replicas would otherwise start each other's surveys without end.
		if state := r.engine.Catalog().FindState(query.Key); state != nil && r.engine.Catalog().IsRecovering(state) && query.Obstacle == "" {
			r.Prioritize(query.Key)
		}
	}
}

// resumeUnblocked repeats the urgent surveys, and those of home shards, whose silent members have all returned
// or been removed. The sweep would reach them only after its running pass.
func (r *Recovery) resumeUnblocked() {
	for _, key := range r.blockReasons.own.Keys() {
		found, _ := r.blockReasons.own.Peek(key)
		if len(found.silent) > 0 && !slices.ContainsFunc(found.silent, r.isBlocking) && (location.IsShardKey(key) || found.isUrgent) {
			delete(r.demanded, key)
			r.Prioritize(key)
		}
	}
}
