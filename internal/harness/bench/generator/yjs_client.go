package generator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/gobwas/ws/wsutil"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
)

// The behaviour of y-websocket.
const (
	minYjsBackoff, maxYjsBackoff = 100 * time.Millisecond, 2500 * time.Millisecond
	awarenessRenewalInterval     = 15 * time.Second
	// It stops after these close codes. An application continues after closeCodeToken with a new token.
	firstTerminalCloseCode, lastTerminalCloseCode, closeCodeToken = 4400, 4499, 4401
)

// yjsAttemptsPerSite failures at a site make a client try the next nearest, as an application does that
// calls findNearestUrl again. It starts over after yjsSiteCount sites.
const yjsAttemptsPerSite, yjsSiteCount = 2, 4

var errYjsHandshake = errors.New("the handshake of y-websocket has failed")

// yjsClient is the part of a member that behaves as the npm package y-websocket. The document's mutex guards it.
type yjsClient struct {
	member *member
	writer *checker.YjsWriter
	reader *checker.YjsReader
	// edits holds every edit, of which the fabric has shown the first confirmedCount to be stored.
	edits          []yjsEdit
	confirmedCount int
	// socket is nil while the client is disconnected.
	socket *yjsSocket
	// isSynced concerns socket, and hasSynced the sockets that the wrapper has replaced with it.
	isSynced, hasSynced bool
	// connectionLog has the last events of the client's sockets, for the report of a missed delivery.
	connectionLog []string
	// awarenessClocks holds the last clock of each Yjs client, this one included.
	awarenessClocks map[uint64]uint64
}

func newYjsClient(m *member) *yjsClient {
	d := m.document
	c := &yjsClient{
		member: m, writer: d.yjsHistory.AddWriter(), reader: d.yjsHistory.BeginRead(m.describeClient()), awarenessClocks: map[uint64]uint64{},
	}
	d.yjsClients[c.writer.ID] = c
	return c
}

// startSession keeps the client connected over path until stop is called.
func (c *yjsClient) startSession(path *connection) (stop func()) {
	ctx, cancel := context.WithCancel(c.member.document.generator.ctx)
	c.socket, c.isSynced = nil, false
	runLocked := bindCallback(c.member, func(_ *member, action func(time.Duration), now time.Duration) { action(now) })
	go func() {
		for failureCount := 0; ; failureCount++ {
			err := c.runSocket(ctx, path, failureCount, runLocked)
			if isTerminalClose(err) {
				runLocked(func(now time.Duration) { c.member.handleError(err, now) })
				return
			}
			runLocked(func(time.Duration) {
				if c.isSynced || c.hasSynced {
					failureCount = -1
				}
				c.socket, c.isSynced, c.hasSynced = nil, false, false
			})
			if !sleepFor(ctx, min(minYjsBackoff<<min(failureCount+1, 8), maxYjsBackoff)) {
				return
			}
		}
	}()
	return cancel
}

func isTerminalClose(err error) bool {
	closed, _ := errors.AsType[wsutil.ClosedError](err)
	return closed.Code >= firstTerminalCloseCode && closed.Code <= lastTerminalCloseCode && closed.Code != closeCodeToken
}

// runSocket returns why the WebSocket that y-websocket sees has closed. The library's wrapper keeps that open
// while it follows its client to another node. runLocked runs an action unless the session has been replaced.
func (c *yjsClient) runSocket(ctx context.Context, path *connection, failureCount int, runLocked func(func(time.Duration))) error {
	if path.isPlainYjs {
		sites := path.pool.generator.world.Neighbours[path.user.Site]
		urls := path.pool.sortedURLs[sites[failureCount/yjsAttemptsPerSite%min(yjsSiteCount, len(sites))]]
		nodeIndex := protocol.SelectNodeIndex(c.member.document.plan.ID, len(urls)) + failureCount%yjsAttemptsPerSite
		return c.runConnection(ctx, path, urls[nodeIndex%len(urls)], runLocked)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		baseURL, connected, err := path.getClient().WatchNode(ctx)
		if err != nil {
			return err
		}
		err = c.runConnection(connected, path, baseURL, runLocked)
		if closed, _ := errors.AsType[wsutil.ClosedError](err); strings.HasPrefix(closed.Reason, protocol.CodeSiteIsolated) {
			path.getClient().ReportIsolation(baseURL)
		}
		// After a close, the wrapper pings the node to find out whether its client stays there.
		if isTerminalClose(err) || sleepFor(connected, path.siteRTT) && connected.Err() == nil {
			if errors.Is(err, errYjsHandshake) {
				path.getClient().ReportRefusal(baseURL)
			}
			return err
		}
	}
}

// runConnection returns why the connection has ended.
func (c *yjsClient) runConnection(ctx context.Context, path *connection, baseURL string, runLocked func(func(time.Duration))) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer func() { runLocked(func(now time.Duration) { c.logConnection(now, "ended: %.150v", err) }) }()
	runLocked(func(now time.Duration) {
		c.logConnection(now, "dials %s", baseURL)
		c.socket, c.hasSynced, c.isSynced = nil, c.hasSynced || c.isSynced, false
		c.reader.RecordReopen()
	})
	socket, err := path.dialYjsSocket(ctx, baseURL, c.member.document.plan.ID)
	if err != nil {
		return errors.Join(errYjsHandshake, err)
	}
	runLocked(func(now time.Duration) {
		c.logConnection(now, "connected")
		c.socket = socket
		c.requestSync()
		c.renewAwareness(socket)
	})
	for err == nil {
		var messageType yjs.MessageType
		var payload []byte
		if messageType, payload, err = socket.receiveMessage(); err == nil {
			runLocked(func(now time.Duration) { err = c.handleMessage(messageType, payload, now) })
		}
	}
	return err
}

func (c *yjsClient) logConnection(now time.Duration, format string, arguments ...any) {
	const maxEntries = 6
	entry := fmt.Sprintf("%.1f s ", now.Seconds()) + fmt.Sprintf(format, arguments...)
	c.connectionLog = append(c.connectionLog[max(0, len(c.connectionLog)+1-maxEntries):], entry)
}

// requestSync asks for the client's own unconfirmed text too, because the answer confirms it.
func (c *yjsClient) requestSync() {
	c.reader.AdoptOwnText(c.writer)
	c.socket.sendMessage(yjs.MessageSyncStep1, yjs.StateVector(c.reader.StateVector()).Encode())
}

func (c *yjsClient) handleMessage(messageType yjs.MessageType, payload []byte, now time.Duration) error {
	switch messageType {
	case yjs.MessageSyncStep1:
		vector, err := yjs.ParseStateVector(payload)
		c.socket.sendMessage(yjs.MessageSyncStep2, c.writer.EncodeFrom(vector[c.writer.ID]))
		return err
	case yjs.MessageSyncStep2, yjs.MessageUpdate:
		if path := c.member.connection; !path.isPlainYjs {
			path.getClient().ReportEdit()
		}
		c.reader.RecordUpdate(payload, func(client, start, end uint64) { c.handleText(client, start, end, now) })
		if messageType == yjs.MessageSyncStep2 && !c.isSynced {
			c.isSynced = true
			c.logConnection(now, "synced")
			c.reader.FinishRead()
			c.member.document.generator.recorder.responseCount.Add(1)
			c.member.recordOpened(c.member.document.location.owner, now)
			c.member.handleSynced(0, now)
		}
	case yjs.MessageAwareness:
		return c.handleAwareness(payload, now)
	}
	return nil
}

// handleAwareness sends each change back, as y-websocket does.
func (c *yjsClient) handleAwareness(payload []byte, now time.Duration) error {
	entries, err := yjs.ParseAwareness(payload, math.MaxInt32)
	changes := entries[:0]
	for _, entry := range entries {
		if entry.Client == c.writer.ID && entry.State == nil {
			c.sendAwareness(workload.BeforeWarmup)
		} else if entry.Clock > c.awarenessClocks[entry.Client] {
			c.awarenessClocks[entry.Client], changes = entry.Clock, append(changes, entry)
			c.member.measurePresence(entry.State, now)
		}
	}
	if len(changes) > 0 {
		c.socket.sendMessage(yjs.MessageAwareness, yjs.EncodeAwareness(changes))
	}
	return err
}

// sendAwareness sends a state that has changed at the given time. A renewal has workload.BeforeWarmup, and is not measured.
func (c *yjsClient) sendAwareness(changedAt time.Duration) {
	c.awarenessClocks[c.writer.ID]++
	entry := yjs.AwarenessEntry{Client: c.writer.ID, Clock: c.awarenessClocks[c.writer.ID], State: encodePresence(changedAt)}
	c.socket.sendMessage(yjs.MessageAwareness, yjs.EncodeAwareness([]yjs.AwarenessEntry{entry}))
}

func (c *yjsClient) renewAwareness(socket *yjsSocket) {
	if c.socket == socket {
		c.sendAwareness(workload.BeforeWarmup)
		time.AfterFunc(awarenessRenewalInterval, func() { c.member.document.withLock(func() { c.renewAwareness(socket) }) })
	}
}
