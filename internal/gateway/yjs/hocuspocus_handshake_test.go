package yjs_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

var emptyVector = yjs.StateVector{}.Encode()

// provider sends and expects single Hocuspocus messages for one document. It answers pings only while it reads.
type provider struct {
	*client
	address string
}

func (f *fixture) dialProvider() *provider {
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	f.t.Cleanup(cancel)
	conn := f.dialHocuspocus()
	conn.SetReadLimit(-1)
	return &provider{&client{f.t, ctx, conn}, documentID}
}

func (p *provider) sendMessage(messageType yjs.MessageType, payload []byte) {
	require.NoError(p.t, p.socket.Write(p.ctx, websocket.MessageBinary, encodeHocuspocus(p.address, messageType, payload)))
}

// readUntil returns the messages before the next one that starts with expected. It fails at a refusal that it does not expect.
func (p *provider) readUntil(expected []byte) (earlier [][]byte) {
	for {
		_, data, err := p.socket.Read(p.ctx)
		require.NoError(p.t, err)
		if bytes.HasPrefix(data, expected) {
			return earlier
		}
		address, _, denial := yjs.SplitHocuspocusOutput(data)
		require.False(p.t, string(address) == p.address && denial != nil, "refused: %s", denial)
		earlier = append(earlier, data)
	}
}

// waitFor skips to the next message of messageType, whatever its payload.
func (p *provider) waitFor(messageType yjs.MessageType) (earlier [][]byte) {
	const headerBytes = 2
	return p.readUntil(append(yjs.EncodeHocuspocusAddress(p.address), yjs.EncodeHocuspocusHeader(messageType, 0)[:headerBytes]...))
}

// waitUntilRead returns the messages that precede the refusal of an invalid name, which follows all earlier input.
func (p *provider) waitUntilRead() [][]byte {
	(&provider{p.client, ".."}).sendMessage(yjs.MessageToken, nil)
	return p.readUntil(yjs.EncodeHocuspocusAddress(".."))
}

// synchronize is the handshake of a provider with vector whose offline edits are update.
func (p *provider) synchronize(vector yjs.StateVector, update []byte) {
	p.sendMessage(yjs.MessageSyncStep1, vector.Encode())
	require.NotContains(p.t, p.waitFor(yjs.MessageSyncStep1), p.encodeAck())
	p.sendMessage(yjs.MessageSyncStep2, update)
}

func (p *provider) encodeAck() []byte { return encodeHocuspocus(p.address, yjs.MessageSyncStatus, nil) }

// expectReconnect fails at an ack.
func (p *provider) expectReconnect() {
	for {
		_, data, err := p.socket.Read(p.ctx)
		if err != nil {
			require.Equal(p.t, websocket.StatusTryAgainLater, websocket.CloseStatus(err), err)
			return
		}
		require.NotEqual(p.t, p.encodeAck(), data)
	}
}

func TestHocuspocusAckThatMayCrossAResetIsTheLastOfItsSocket(t *testing.T) {
	for _, isProxied := range []bool{false, true} {
		for _, isReopened := range []bool{false, true} {
			t.Run(fmt.Sprintf("isProxied=%t,isReopened=%t", isProxied, isReopened), func(t *testing.T) {
				f := startFixture(t, gateway.Config{})
				if isProxied {
					f, _ = f.startForeignGateway()
				}
				p, update := f.dialProvider(), encodeInsertion(1, 0, "offline")
				p.synchronize(nil, emptyUpdate)
				p.waitFor(yjs.MessageSyncStatus)
				if isReopened {
					p.sendMessage(yjs.MessageClose, nil)
				}
				p.synchronize(yjs.StateVector{1: 7}, update)
				p.expectReconnect()
				f.requireStored(update)
			})
		}
	}
}

func TestRepeatedHocuspocusHandshakeRequestsNoReceivedUpdateAndWaitsForItsStorage(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		t.Run(fmt.Sprintf("isHeld=%t", isHeld), func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(encodeInsertion(1, 0, "stored"))
			f.failAppends(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, false)
			p, update := f.dialProvider(), encodeInsertion(2, 0, "paste")
			p.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 6}.Encode())
			p.waitFor(yjs.MessageSyncStep1)
			if isHeld {
				p.sendMessage(yjs.MessageUpdate, update)
			} else {
				p.sendMessage(yjs.MessageSyncStep2, update)
			}
			vector := yjs.StateVector{1: 6, 2: 5}.Encode()
			p.sendMessage(yjs.MessageSyncStep1, vector)
			p.sendMessage(yjs.MessageSyncStep2, emptyUpdate)
			messages := p.waitUntilRead()
			require.Contains(t, messages, encodeHocuspocus(documentID, yjs.MessageSyncStep1, vector))
			require.NotContains(t, messages, p.encodeAck())
			f.service.SetInterceptor(nil)
			p.waitFor(yjs.MessageSyncStatus)
			require.Equal(t, uint64(2), f.service.ReadAll(documentID).GetSeq())
		})
	}
}

func startWithTokens(t *testing.T, limits room.Limits) (f *fixture, issueToken func(lifetime time.Duration) []byte) {
	issuer := authtest.NewIssuer(t)
	f = startFixture(t, gateway.Config{Verifier: issuer.Verifier, YjsLimits: limits})
	return f, func(lifetime time.Duration) []byte {
		return []byte(issuer.IssueToken(documentID, lifetime, auth.Read, auth.Write))
	}
}

func TestHocuspocusMessagesWaitForTheirToken(t *testing.T) {
	f, issueToken := startWithTokens(t, room.Limits{})
	p, update := f.dialProvider(), encodeInsertion(1, 0, "early")
	p.sendMessage(yjs.MessageSyncStep1, emptyVector)
	p.sendMessage(yjs.MessageUpdate, update)
	require.Empty(t, p.waitUntilRead())
	// The node has sent a message now, so this token may be from the provider's offline queue.
	p.sendMessage(yjs.MessageToken, issueToken(-time.Hour))
	p.sendMessage(yjs.MessageToken, issueToken(time.Hour))
	p.waitFor(yjs.MessageAuthenticated)
	p.closeSocket()
	f.requireStored(update)
}

func TestHocuspocusDocumentWithoutATokenIsRefusedAfterTheTimeout(t *testing.T) {
	f, _ := startWithTokens(t, room.Limits{TokenTimeout: time.Millisecond})
	p := f.dialProvider()
	p.sendMessage(yjs.MessageSyncStep1, emptyVector)
	_, reason := readDenial(t, p.socket)
	require.Regexp(t, "^token_missing: ", reason)
}

func TestRefusedHocuspocusTokenLeavesThePresentOneInForce(t *testing.T) {
	f, issueToken := startWithTokens(t, room.Limits{})
	p, update := f.dialProvider(), encodeInsertion(1, 0, "typed")
	for _, token := range [][]byte{issueToken(time.Hour), issueToken(-time.Hour), nil} {
		p.sendMessage(yjs.MessageToken, token)
	}
	p.synchronize(nil, update)
	p.waitFor(yjs.MessageSyncStatus)
	require.Equal(t, update, f.mergeStored())
}

func TestHocuspocusProviderWithACachedTokenIsAskedAgain(t *testing.T) {
	f, issueToken := startWithTokens(t, room.Limits{})
	p, cached := f.dialProvider(), issueToken(10*time.Second)
	for range 2 {
		p.sendMessage(yjs.MessageToken, cached)
		p.waitFor(yjs.MessageToken)
	}
}

func TestHocuspocusTokenThatExpiresWhileItsDocumentWaitsCausesAReconnect(t *testing.T) {
	f, issueToken := startWithTokens(t, room.Limits{})
	lookups := make(chan func(), 1)
	f.service.SetInterceptor(func(_ string, _ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		lookups <- func() { done(&wire.Response{Residency: "europe"}) }
	})
	f.query = "residency=europe"
	const lifetime = 3 * time.Second
	p := f.dialProvider()
	p.sendMessage(yjs.MessageToken, issueToken(lifetime))
	answerLookup := <-lookups
	time.Sleep(lifetime)
	f.service.Run(answerLookup)
	p.expectClose(websocket.StatusTryAgainLater, "token_expired")
}

func TestHocuspocusTokenWithAnotherResidencyCausesAReconnect(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	p := startFixture(t, gateway.Config{Verifier: issuer.Verifier}).dialProvider()
	for _, label := range []*string{nil, new("europe")} {
		claims := auth.Claims{Document: new(documentID), Permissions: []auth.Permission{auth.Read, auth.Write}, Residency: label}
		p.sendMessage(yjs.MessageToken, []byte(issuer.SignClaims(claims, time.Hour)))
	}
	p.expectReconnect()
}

func makeVector(clientCount uint64) yjs.StateVector {
	vector := yjs.StateVector{}
	for client := range clientCount {
		vector[client+1] = 1
	}
	return vector
}

func TestHocuspocusDocumentOpensWithALargeStateVector(t *testing.T) {
	p := startFixture(t, gateway.Config{}).dialProvider()
	p.sendMessage(yjs.MessageSyncStep1, makeVector(30_000).Encode())
	p.waitFor(yjs.MessageAuthenticated)
}

func TestRetainedStateVectorsCountTowardTheMemoryBudget(t *testing.T) {
	const clientCount, minEntryBytes = 20_000, 16
	loop := capacitytest.NewLoop()
	f, vector := startFixture(t, gateway.Config{Gate: loop.Gate}), makeVector(clientCount).Encode()
	p, plain := f.dialProvider(), f.dialClient()
	p.sendMessage(yjs.MessageToken, nil)
	p.sendMessage(yjs.MessageSyncStep1, vector)
	plain.sendMessage(yjs.MessageSyncStep1, vector)
	p.waitFor(yjs.MessageUpdate)
	// Each room connection has its claim, and the Hocuspocus socket has its own copy.
	f.waitUntil("the vectors are reserved", func() bool { return loop.GetReservedBytes(admission.Read) > 3*clientCount*minEntryBytes })
	p.sendMessage(yjs.MessageSyncStep2, emptyUpdate)
	plain.closeSocket()
	f.waitUntil("the vectors are released", func() bool { return loop.GetReservedBytes(admission.Read) < clientCount*minEntryBytes })
}

func TestHocuspocusProviderThatHasItsPredecessorsAuthenticationReconnects(t *testing.T) {
	f, issueToken := startWithTokens(t, room.Limits{TokenTimeout: time.Hour})
	p := f.dialProvider()
	p.sendMessage(yjs.MessageToken, issueToken(time.Hour))
	p.synchronize(nil, emptyUpdate)
	p.address += "\x00remounted"
	p.sendMessage(yjs.MessageToken, issueToken(time.Hour))
	p.sendMessage(yjs.MessageSyncStep1, emptyVector)
	p.sendMessage(yjs.MessageClose, nil)
	p.sendMessage(yjs.MessageSyncStep1, emptyVector)
	p.expectReconnect()
}
