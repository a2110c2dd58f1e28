package client

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"time"

	"github.com/bivane/fabric/client/protocol"
)

// SessionOptions configures a Session. Every field is optional.
type SessionOptions struct {
	// ClientID names the author of the session's edits. The default is random. An application that
	// reuses one also sets NextClientSeq, and never has two live sessions of a document with it.
	ClientID string
	// NextClientSeq is the client_seq of the first edit. The default is 1.
	NextClientSeq uint64
	// ReadOnly opens a viewer, which neither creates the document nor pulls it toward its site.
	ReadOnly bool
	// Residency is the label of WithResidency, for an editor.
	Residency string
	// Hidden is the initial state of Session.SetHidden.
	Hidden bool
	// After is the last seq that the application already has.
	After uint64
	// HistoryID is that of the page or ack from which After or NextClientSeq comes. If the document has
	// another, the session ends with ErrHistoryLost. The default is the history at the first open.
	HistoryID uint64
	// SkipHistory delivers only the edits after the first Opened.Seq.
	SkipHistory bool
	// RouteToken, from an earlier session of the document, saves a lookup.
	RouteToken []byte

	// OnOpen runs when the session has been opened, also after each reconnect.
	OnOpen func(Opened)
	// OnSynced runs after each OnOpen, once the pages have reached its seq.
	OnSynced func(seq uint64)
	// OnPage receives every edit once and in order, the session's own included.
	OnPage func(*Page)
	// OnAck runs once for each of the session's edits, in order.
	OnAck func(Ack)
	// OnConflict reports a conditional edit that was dropped, also if no AppendIf waits for it any more.
	OnConflict func(PendingEdit, error)
	// OnPresence receives changes to the presence of the document's other sessions.
	OnPresence func([]*Presence)
	// OnBroadcast receives what the document's other sessions pass to Broadcast and BroadcastText.
	OnBroadcast func(*Broadcast)
	// OnRetry reports a failure that the library is retrying, for display or logs.
	OnRetry func(error)
	// OnError reports the terminal error that has ended the session. Checkpoint has what is unsaved.
	OnError func(error)
}

// Session is one open document. Client.mutex guards it.
type Session struct {
	client     *Client
	documentID string
	// clientID is that of the session's own edits.
	clientID string
	// options.ClientID, After, HistoryID, SkipHistory and RouteToken track what the next Open must say.
	options SessionOptions
	// err is not nil once the session has ended.
	err   error
	ended chan struct{}

	attachment
	queue editQueue
	authorship
	credential
	// isHeld is set while a busy node delays the Open.
	isHeld bool
	// refusalCount counts the consecutive Opens that were refused.
	refusalCount int
	// lastRetryError is the last failure that was retried since the last ack.
	lastRetryError error

	presence []byte
	// isPresenceDelayed is set while a timer is due to send presence.
	isPresenceDelayed bool
	// presentClients holds the IDs that OnPresence has reported and not removed.
	presentClients map[string]struct{}
}

// attachment is the state of a session on one connection. Its zero value is detached.
type attachment struct {
	connection *connection
	id         uint32
	// openedClientID is that of the Open.
	openedClientID string
	opened         bool
	// syncSeq is the seq for which OnSynced is due, if syncing is set.
	syncSeq uint64
	syncing bool
	// hasRefreshedToken is set once a refusal may be of another token than that of the Open.
	hasRefreshedToken bool
	// nextPresenceAt is when a busy node may get the next SetPresence.
	nextPresenceAt time.Duration
	pipeline
}

// Open starts a session and returns at once. Edits may be submitted before it is connected. Unless
// options.ReadOnly is set, a missing document is created.
func (c *Client) Open(documentID string, options SessionOptions) (*Session, error) {
	if options.NextClientSeq == inheritedClientSeq {
		return nil, errors.New("SessionOptions.NextClientSeq comes from a resumed session whose checkpoint is unsaved; continue it with Checkpoint and Resume")
	}
	isNamed := options.ClientID != ""
	author := authorship{
		mayRepeatEdits: isNamed && options.NextClientSeq != 0, omitsKnownSeq: isNamed && options.NextClientSeq == 0, ownsClientSeqs: !isNamed,
	}
	return c.openSession(documentID, options, editQueue{}, author)
}

func (c *Client) openSession(documentID string, options SessionOptions, queue editQueue, author authorship) (*Session, error) {
	options.RouteToken = bytes.Clone(options.RouteToken)
	if options.ClientID == "" {
		options.ClientID = rand.Text()[:16] // 80 random bits
	}
	if failure := cmp.Or(protocol.ValidateDocumentID(documentID), protocol.ValidateClientID(options.ClientID)); failure != nil {
		return nil, failure
	}
	s := &Session{client: c, documentID: documentID, options: options, queue: queue, authorship: author, ended: make(chan struct{})}
	if s.clientID = options.ClientID; len(queue.edits) > 0 {
		s.options.ClientID, options.NextClientSeq = queue.edits[0].clientID, queue.firstClientSeq
	}
	s.queue.firstClientSeq = max(options.NextClientSeq, 1)

	c.mutex.Lock()
	defer c.unlock()
	if c.ctx.Err() != nil {
		return nil, ErrClosed
	}
	c.sessions[s] = struct{}{}
	c.updateMainSession(s)
	c.expediteReconnect()
	c.startStandby()
	s.sendOpen()
	return s, nil
}

// ClientID returns the author of the session's edits.
func (s *Session) ClientID() string { return s.clientID }

// RouteToken returns the value for a later SessionOptions.RouteToken.
func (s *Session) RouteToken() []byte {
	s.client.mutex.Lock()
	defer s.client.unlock()
	return s.options.RouteToken
}

// Done returns a channel that is closed when the session has ended.
func (s *Session) Done() <-chan struct{} { return s.ended }

// Err returns why the session has ended, or nil.
func (s *Session) Err() error {
	s.client.mutex.Lock()
	defer s.client.unlock()
	return s.err
}

// SetHidden says whether the user can no longer see the document, as in a minimized window. A hidden
// editor does not keep the document near itself while somebody else types.
func (s *Session) SetHidden(isHidden bool) {
	s.client.mutex.Lock()
	defer s.client.unlock()
	if s.connection != nil && s.options.Hidden != isHidden {
		s.connection.sendMessage(&protocol.ClientMessage{Id: s.id, Body: &protocol.ClientMessage_SetHidden{SetHidden: isHidden}})
	}
	s.options.Hidden = isHidden
	s.client.startStandby()
}

// SetPresence replaces the session's ephemeral state. Empty data removes the state.
func (s *Session) SetPresence(data []byte) error {
	if failure := protocol.ValidatePresence(data); failure != nil {
		return failure
	}
	s.client.mutex.Lock()
	defer s.client.unlock()
	s.presence = bytes.Clone(data)
	if s.connection != nil {
		s.sendPresence()
	}
	return s.err
}

func (s *Session) sendPresence() {
	now := readClock()
	if now < s.nextPresenceAt && s.connection.isBusy() {
		s.delayPresence(s.nextPresenceAt - now)
		return
	}
	s.nextPresenceAt = now + busyPresenceInterval
	body := &protocol.ClientMessage_SetPresence{SetPresence: &protocol.SetPresence{Data: s.presence}}
	s.connection.sendMessage(&protocol.ClientMessage{Id: s.id, Body: body})
}

func (s *Session) delayPresence(delay time.Duration) {
	if s.isPresenceDelayed {
		return
	}
	s.isPresenceDelayed = true
	s.client.runAfter(delay, func() {
		if s.isPresenceDelayed = false; s.connection != nil {
			s.sendPresence()
		}
	})
}

// Close ends the session. Unacknowledged edits may or may not be applied; Flush waits for them.
// Callbacks for what was received before may still run.
func (s *Session) Close() {
	s.client.mutex.Lock()
	defer s.client.unlock()
	s.endSession(ErrClosed)
}

// sendOpen attaches the session to the current connection, if it is detached and has a token.
func (s *Session) sendOpen() {
	conn := s.client.connection
	if s.err != nil || s.connection != nil || !s.ensureToken() || conn == nil {
		return
	}
	if failure := s.checkSubject(); failure != nil {
		s.endWithUnansweredEdits(failure, 0)
		return
	}
	if s.isHeld = !conn.canSendRequest(); s.isHeld {
		conn.holdRequest(s.sendHeldOpen, len(s.queue.edits) > 0)
		return
	}
	conn.openingCount++
	s.connection, s.id, s.openedClientID = conn, conn.allocateID(), s.options.ClientID
	conn.sessions[s.id] = s
	conn.addAwaited(1)
	open := &protocol.Open{
		DocumentId: s.documentID, ClientId: s.options.ClientID, Editor: !s.options.ReadOnly, Token: s.token,
		After: s.options.After, HistoryId: s.options.HistoryID, SkipHistory: s.options.SkipHistory,
		RouteToken: s.options.RouteToken, SuspectedSite: s.client.getSuspectedSite(), Residency: encodeResidency(s.options.Residency),
	}
	if conn.hello.GetHasFragments() {
		open.AcceptsFragments = new(true)
	}
	if len(s.queue.edits) > 0 {
		open.HasEdits = new(true)
	}
	if s.options.Hidden {
		open.Hidden = new(true)
	}
	if s.client.isAtDistantSeed() {
		open.Provisional = new(true)
	}
	conn.sendMessage(&protocol.ClientMessage{Id: s.id, Body: &protocol.ClientMessage_Open{Open: open}})
	if len(s.presence) > 0 {
		s.sendPresence()
	}
	s.scheduleAppend()
}

func (s *Session) sendHeldOpen() {
	if s.isHeld {
		s.sendOpen()
	}
}

// detachConnection forgets the session's state on its connection, so that the next Open resends every edit.
func (s *Session) detachConnection() {
	awaitedCount := s.unansweredCount
	if !s.opened {
		awaitedCount++
		s.connection.openingCount--
	}
	s.connection.addAwaited(-awaitedCount)
	delete(s.connection.sessions, s.id)
	s.attachment = attachment{}
	if s.err == nil {
		s.clearPresence()
	}
}

func (s *Session) sendClose() {
	s.connection.sendMessage(&protocol.ClientMessage{Id: s.id, Body: &protocol.ClientMessage_Close{Close: &protocol.Close{}}})
	s.detachConnection()
}

func (s *Session) endSession(cause error) {
	if s.err != nil {
		return
	}
	cause = convertFailure(cause)
	s.err = cause
	if s.connection != nil {
		s.sendClose()
	}
	delete(s.client.sessions, s)
	if s.options.OnError != nil && !errors.Is(cause, ErrClosed) {
		s.client.queueCallback(func() { s.options.OnError(cause) })
	}
	close(s.ended)
}

func (s *Session) reportRetry(cause error) {
	s.lastRetryError = cause
	if s.options.OnRetry != nil {
		s.client.queueCallback(func() { s.options.OnRetry(cause) })
	}
}
