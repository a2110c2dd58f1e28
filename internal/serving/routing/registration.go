package routing

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// After a revival of a home shard, an ID may have a history that is not registered and whose records have higher versions than
// the registered one's. They remain in forwarding pointers and caches, so a router ignores that history once it has read the shard.

// history identifies one generation of a group.
type history struct{ groupID, generation uint64 }

func getHistory(configuration *wire.Configuration) history {
	return history{configuration.GetGroupId(), configuration.GetGeneration()}
}

// isOverruled reports whether registered, which the home shard of key has returned, excludes the history of known
// although versions do not say so. Either may be nil. Only after a revival can that happen within one group. A generation
// that is merely unpublished is then ignored until the next read of the shard.
func (r *Router) isOverruled(key string, known *wire.Configuration, registered *wire.Record) bool {
	return location.IsUnregistered(known, registered) ||
		registered != nil && known.GetGeneration() > registered.Configuration.Generation && r.handler.HasRevivedHomeShard(key)
}

// LearnRegistration takes the result of a read of key's home shard that started after known was committed. Both may be nil.
func (r *Router) LearnRegistration(key string, known *wire.Configuration, registered *wire.Record) {
	delete(r.isUnregistered, getHistory(registered.GetConfiguration()))
	if !r.isOverruled(key, known, registered) {
		return
	}
	r.isUnregistered[getHistory(known)] = true
	r.replaceCachedRecords(key, registered, func(cached *wire.Record) bool { return location.IsSameHistory(cached.GetConfiguration(), known) })
}

// omitUnregistered returns record, or nil if its history is known to be unregistered.
func (r *Router) omitUnregistered(record *wire.Record) *wire.Record {
	if r.isUnregistered[getHistory(record.GetConfiguration())] {
		return nil
	}
	return record
}

// checkRegistration reads the home shard of key to learn whether the group of known is unregistered.
func (r *Router) checkRegistration(key string, known *wire.Configuration) {
	if r.isCheckingRegistration[key] {
		return
	}
	r.isCheckingRegistration[key] = true
	r.handler.ReadHomeShard(key, func(registered *wire.Record, _ *wire.Error) {
		delete(r.isCheckingRegistration, key)
		r.LearnRegistration(key, known, registered)
	})
}

// replaceCachedRecords covers the obsolete records that learnRecord keeps, because versions do not order two groups.
func (r *Router) replaceCachedRecords(key string, registered *wire.Record, isObsolete func(*wire.Record) bool) {
	for _, records := range []*recordCache{r.cache.routes, r.cache.hints} {
		if cached := records.findRecord(key); cached != nil && isObsolete(cached) {
			records.setRecord(key, registered)
		}
	}
	if active := r.routes[key]; active != nil && isObsolete(active.record) {
		active.followRecord(registered)
	}
}
