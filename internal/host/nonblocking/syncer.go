package nonblocking

// DataSyncer is a file whose small writes only copy to the page cache, and whose sync needs no goroutine.
type DataSyncer interface {
	// StartSyncData returns at once, and calls done when the earlier writes are durable or the sync
	// has failed. done runs on any goroutine and must not block. One sync is in progress at a time.
	StartSyncData(done func(error))
}
