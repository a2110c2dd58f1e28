package routing

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// After a revival of a home shard, an ID may have a group that is not registered and whose records have higher versions than
// the registered one's. They remain in forwarding pointers and caches, so a router ignores that group once it has read the shard.

// LearnRegistration takes the result of a read of key's home shard that started after known was committed. Both may be nil.
func (r *Router) LearnRegistration(key string, known *wire.Configuration, registered *wire.Record) {
	delete(r.isUnregistered, registered.GetConfiguration().GetGroupId())
	if !location.IsUnregistered(known, registered) {
		return
	}
	r.isUnregistered[known.GroupId] = true
	r.replaceCachedRecords(key, registered, func(cached *wire.Record) bool { return cached.GetConfiguration().GetGroupId() == known.GroupId })
}

// omitUnregistered returns record, or nil if its group is known to be unregistered.
func (r *Router) omitUnregistered(record *wire.Record) *wire.Record {
	if r.isUnregistered[record.GetConfiguration().GetGroupId()] {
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
