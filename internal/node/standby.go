package node

import "time"

// standbyWatcher passes the gateway's calls to the event loop.
type standbyWatcher struct{ *node }

// SetWatched implements native.Watcher.
func (w standbyWatcher) SetWatched(site, name string, isWatched bool) {
	w.loop.Post(func() { w.fabric.Standbys().SetWatched(site, name, isWatched) })
}

// HandleClientReport implements native.Watcher.
func (w standbyWatcher) HandleClientReport(site, name string, silence time.Duration) {
	w.loop.Post(func() { w.fabric.Standbys().HandleClientReport(site, name, silence) })
}
