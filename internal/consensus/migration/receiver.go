package migration

import (
	"errors"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// maxInboundCount bounds the unfinished inbound transfers. One of a single chunk finishes at once.
const maxInboundCount = 256

// receiver stores the chunks of one inbound transfer.
type receiver struct {
	state      *replication.Import
	nextNumber uint32
	expiry     *host.Timer
}

// HandleChunk stores a chunk. Its acknowledgement waits for the disk and for admission, which paces
// the sender. The reservation has paid for the first chunk.
func (m *Migrator) HandleChunk(from *link.Peer, message *wire.Message) {
	chunk := message.GetChunk()
	reply := func(err error) { from.Reply(message, wire.NewOutcome(err)) }
	m.statistics.ReceivedBytes += uint64(chunk.SizeVT())
	if err := m.storeChunk(from, message.Key, chunk); err != nil {
		reply(err)
		return
	}
	m.env.Disk.AfterSync(func() {
		if chunk.Header != nil {
			reply(nil)
		} else {
			m.ingress.admitBytes(chunk.SizeVT(), chunk.Priority, reply)
		}
	})
}

func (m *Migrator) storeChunk(from *link.Peer, key string, chunk *wire.Chunk) error {
	transfer, transferID := m.inbound[chunk.TransferId], chunk.TransferId
	if transfer == nil && chunk.Number == 0 {
		if chunk.Header == nil && len(m.inbound) >= maxInboundCount {
			return errors.New("too many inbound transfers")
		}
		transfer = &receiver{state: m.engine.NewImport(key)}
		transfer.expiry = m.env.Clock.NewTimer(func() {
			delete(m.inbound, transferID)
			transfer.state.Discard()
		})
		m.inbound[transferID] = transfer
	}
	if transfer == nil || chunk.Number != transfer.nextNumber {
		return errors.New("the chunk is out of order")
	}
	transfer.nextNumber++
	transfer.state.WritePairs(chunk.Pairs)
	if chunk.Header == nil {
		transfer.expiry.Reset(chunkTimeout)
		return nil
	}
	transfer.expiry.Stop()
	delete(m.inbound, transferID)
	return transfer.state.Install(from, chunk.Header)
}
