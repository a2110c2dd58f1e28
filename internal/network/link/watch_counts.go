package link

// WatchCounts counts one package's uses of each peer, and keeps a peer watched while it has any.
type WatchCounts map[*Peer]int

// Add changes the count of peer by delta.
func (c WatchCounts) Add(peer *Peer, delta int) {
	if c[peer] == 0 {
		peer.Watch()
	}
	c[peer] += delta
	if c[peer] == 0 {
		delete(c, peer)
		peer.Unwatch()
	}
}
