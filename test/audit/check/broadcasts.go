package check

import "github.com/bivane/fabric/test/audit/history"

// checkBroadcasts requires that each other session receives a broadcast at most once, unchanged and with its sender.
func (d *document) checkBroadcasts() {
	type delivery struct {
		digest, subscriber string
		connection         uint64
	}
	broadcasts, isReceived := map[string]*history.Event{}, map[delivery]bool{}
	for _, event := range d.selectSuccesses(history.Broadcast, history.BroadcastDelivery) {
		key := delivery{event.Digest, event.Subscriber, event.Connection}
		if event.Kind == history.Broadcast {
			broadcasts[event.Digest] = event
		} else {
			sent := broadcasts[event.Digest]
			isGenuine := sent != nil && (event.Protocol == history.Hocuspocus || event.ClientID == sent.Subscriber && event.Subject == sent.Subject)
			d.expectTrue(isGenuine, "Broadcast was_sent", event, "that sender did not broadcast this message in the document")
			d.expectTrue(!isReceived[key], "Broadcast at_most_once", event, "the session has sent or received this message before")
		}
		isReceived[key] = true
	}
}
