package generator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/checker"
)

const (
	// One in replacementOdds Yjs edits also deletes the previous character.
	replacementOdds      = 10
	confirmationInterval = 500 * time.Millisecond
)

// yjsEdit is the characters before the clock end. The protocol has no acks, so an edit counts as
// acknowledged when the fabric sends it to any client, and only its deliveries are timed.
type yjsEdit struct {
	end       uint64
	scheduled time.Duration
}

// convertToText makes random bytes printable. A Yjs insertion has at least one character.
func convertToText(data []byte) []byte {
	if len(data) == 0 {
		return []byte(" ")
	}
	text := make([]byte, len(data))
	for index, value := range data {
		text[index] = '0' + value%64
	}
	return text
}

func (c *yjsClient) submitEdit(data []byte, scheduled time.Duration) {
	update := c.writer.RecordSubmit(convertToText(data), c.member.document.random.IntN(replacementOdds) == 0)
	c.edits = append(c.edits, yjsEdit{c.writer.Clock(), scheduled})
	c.socket.sendMessage(yjs.MessageUpdate, update)
	if path := c.member.connection; path != nil && !path.isPlainYjs {
		path.getClient().CheckNode()
	}
}

func (c *yjsClient) countEditsUpTo(clock uint64) int {
	count, _ := slices.BinarySearchFunc(c.edits, clock+1, func(edit yjsEdit, end uint64) int { return cmp.Compare(edit.end, end) })
	return count
}

// handleText records that the client has received the clocks from start to end of a Yjs client.
func (c *yjsClient) handleText(client, start, end uint64, now time.Duration) {
	d := c.member.document
	author := d.yjsClients[client]
	if author == nil {
		return
	}
	defer author.confirmEdits()
	if author == c { // An echo is no delivery.
		return
	}
	for _, edit := range author.edits[author.countEditsUpTo(start):author.countEditsUpTo(end)] {
		// The time for which a traveller was offline is not part of the latency.
		checked := author.member.newCheckedEdit(nil, max(edit.scheduled, author.member.openTime))
		c.member.subscription.measureDelivery(&checked, now)
	}
}

func (c *yjsClient) confirmEdits() {
	m, count := c.member, c.countEditsUpTo(c.writer.StoredClock())
	if count == c.confirmedCount {
		return
	}
	recorder := m.document.generator.recorder
	recorder.updateMeasurements(func(measured *result.Measurements) {
		for _, edit := range c.edits[c.confirmedCount:count] {
			if recorder.progress.AcknowledgedEdits++; m.plan.IsBot {
				continue
			}
			if recorder.progress.UnconfirmedYjsEdits--; edit.scheduled >= 0 {
				measured.Groups[m.document.plan.GroupIndex].Acknowledged++
			}
		}
	})
	if c.confirmedCount = count; m.retirement != "" && !m.hasPendingEdits() {
		m.endSession(m.retirement)
	}
}

// pollForConfirmation asks the node until every edit is confirmed, which nobody else does for a lone editor.
func (c *yjsClient) pollForConfirmation() {
	if d := c.member.document; c.confirmedCount < len(c.edits) && !d.isDrained {
		if c.isSynced {
			c.requestSync()
		}
		time.AfterFunc(confirmationInterval, func() { d.withLock(c.pollForConfirmation) })
	}
}

func (d *document) confirmYjsEdits() {
	for _, c := range d.yjsClients {
		c.pollForConfirmation()
	}
}

func (d *document) countUnconfirmedYjsEdits() (count int) {
	for _, c := range d.yjsClients {
		count += len(c.edits) - c.confirmedCount
	}
	return count
}

func (d *document) finishYjsEdits() {
	if count := d.countUnconfirmedYjsEdits(); count > 0 {
		d.history.RecordUnavailable(fmt.Errorf("%d Yjs edits were never stored; %s", count, &d.location))
	}
}

// readFinalYjsContent is readFinalContent for a Yjs document.
func (d *document) readFinalYjsContent(ctx context.Context, site int, name string) error {
	var reader *checker.YjsReader
	d.withLock(func() { reader = d.yjsHistory.BeginFinalRead(name) })
	answer, err := d.generator.connections.getSharedClient(site, d.plan.ID).ReadAll(ctx, d.plan.ID, 0)
	if err != nil && client.GetErrorCode(err) != codeNotFound {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.observeRoute(answer.Route, true)
	if snapshot := answer.GetSnapshot(); snapshot != nil {
		reader.RecordUpdate(snapshot.Data, nil)
	}
	for _, edit := range answer.GetEdits() {
		if len(edit.Data) > 0 {
			reader.RecordUpdate(edit.Data, nil)
		}
	}
	reader.FinishRead()
	return nil
}
