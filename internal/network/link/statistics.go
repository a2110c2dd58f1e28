package link

import "github.com/bivane/fabric/internal/format/wire"

// Statistics holds the counters of one boot and the current link counts.
type Statistics struct {
	// InterSiteBytes and InterSiteFrames count the encoded frames sent to other sites.
	InterSiteBytes, InterSiteFrames uint64
	// MaintenanceBytes is the part of InterSiteBytes that no request, move or repair caused:
	// keepalives, probes, piggybacks, overlay messages and the cluster state.
	MaintenanceBytes          uint64
	DialCount, SuspicionCount uint64
	// Each connected or suspected peer is in one of these counts, unless the cluster has removed it.
	HealthyLinks, BusyLinks, OverdueLinks, SuspectedLinks, DiskStalledLinks int
	// UplinkBytesPerSecond is the present limit for large messages to other sites.
	UplinkBytesPerSecond int
	ConnectionCount      int
}

// Statistics returns the current statistics.
func (m *Manager) Statistics() Statistics {
	statistics := m.statistics
	statistics.UplinkBytesPerSecond = int(m.uplink.meter.rate.bytesPerSecond)
	statistics.ConnectionCount = len(m.connections)
	for _, p := range m.peers {
		switch {
		case p.IsSelf() || p.IsSuspected() && m.validator.checkNode(p.node) != nil:
		case p.IsSuspected():
			statistics.SuspectedLinks++
		case p.monitor.IsDiskStalled():
			statistics.DiskStalledLinks++
		case p.IsOverdue():
			statistics.OverdueLinks++
		case p.IsBusy():
			statistics.BusyLinks++
		case p.IsConnected():
			statistics.HealthyLinks++
		}
	}
	return statistics
}

func isMaintenance(message *wire.Message) bool {
	switch body := message.GetBody().(type) {
	case *wire.Message_Overlay:
		return true
	case *wire.Message_Routed:
		return isMaintenance(body.Routed.GetPayload())
	default:
		return false
	}
}

func (s *Statistics) countFrame(c *connection, frame *wire.Frame, size int) {
	if c.peer != nil && c.peer.node.Site == c.manager.env.Self.Site {
		return
	}
	s.InterSiteFrames++
	s.InterSiteBytes += uint64(size)
	if c.next.payloadBytes > 0 || c.isBulk() || len(frame.BulkAcknowledgements) > 0 {
		size = c.next.sizeBytes - c.next.payloadBytes + frame.Piggyback.SizeVT() + frame.ClusterUpdate.SizeVT() + frame.LazyUpdate.SizeVT()
	}
	s.MaintenanceBytes += uint64(size)
}
