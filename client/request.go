package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/bivane/fabric/client/protocol"
)

// attemptFunc makes one attempt of an idempotent operation.
type attemptFunc func(conn *connection, token string) error

// retryOperation repeats attempt until it succeeds, fails with a terminal error, or ctx ends.
func (c *Client) retryOperation(ctx context.Context, documentID string, attempt attemptFunc) error {
	if failure := protocol.ValidateDocumentID(documentID); failure != nil {
		return failure
	}
	return c.retryAttempts(ctx, documentID, attempt)
}

// retryAttempts is retryOperation for a documentID that may be a prefix.
func (c *Client) retryAttempts(ctx context.Context, documentID string, attempt attemptFunc) error {
	var lastError error
	var isOutcomeUnknown bool
	var refusals tokenRefusals
	for backoffCount := 0; ; {
		conn, token, err := c.prepareAttempt(ctx, documentID)
		if err != nil && isOutcomeUnknown {
			return markOutcomeUnknown(err)
		} else if err != nil {
			return err
		}
		if err = attempt(conn, token); err == nil {
			return nil
		}
		failure, _ := errors.AsType[*Error](err)
		c.mutex.Lock()
		isTerminal := failure != nil && !failure.Retryable && !refusals.handleRefusal(conn, token, failure)
		c.unlock()
		if isTerminal || errors.Is(err, ErrCallbackBlocked) {
			if isOutcomeUnknown || !isTerminal {
				err = markOutcomeUnknown(err)
			}
			return convertFailure(err)
		}
		if failure != nil && !failure.Retryable {
			backoffCount++
		} else {
			isOutcomeUnknown = true
		}
		if failure.GetCode() == protocol.CodeInProgress {
			conn.recordProgress()
		} else {
			conn.forgetProgress()
		}
		if ctx.Err() == nil {
			lastError = err
		}
		// The end of the connection ends the delay: the next attempt goes to another node.
		if !waitFor(ctx, getRetryDelay(failure, backoffCount), conn.ctx.Done()) || !refusals.waitForNextToken(ctx) {
			if err = joinLastError(ctx, lastError); isOutcomeUnknown {
				err = markOutcomeUnknown(err)
			}
			return err
		}
	}
}

func (c *Client) prepareAttempt(ctx context.Context, documentID string) (conn *connection, token string, err error) {
	c.mutex.Lock()
	if ctx.Err() != nil {
		defer c.unlock()
		return nil, "", joinLastError(ctx, c.lastDialError)
	}
	c.expediteReconnect()
	c.unlock()
	if c.config.Token != nil {
		if token, err = c.config.Token(ctx, documentID); err != nil {
			return nil, "", fmt.Errorf("get a token: %w", err)
		}
	}
	if failure := protocol.ValidateTokenSize(token); failure != nil {
		return nil, "", failure
	}
	conn, err = c.waitForConnection(ctx)
	return conn, token, cmp.Or(err, ctx.Err())
}

func (c *Client) sendRequest(ctx context.Context, request *protocol.Request) (response *protocol.Response, entrySite string, err error) {
	err = c.retryOperation(ctx, request.DocumentId, func(conn *connection, token string) (err error) {
		request.Token, entrySite = token, conn.hello.Site
		response, err = conn.exchangeRequest(ctx, request)
		return err
	})
	return response, entrySite, err
}

// fencer keeps the attempts of one snapshot or move from taking effect after its result.
type fencer struct {
	documentID string
	hasAttempt bool
}

// fetchFence returns the fence for the next attempt.
func (f *fencer) fetchFence(ctx context.Context, conn *connection, token string) (*protocol.Fence, error) {
	request := newLocateRequest(f.documentID)
	request.Token = token
	response, err := conn.exchangeRequest(ctx, request)
	// The attempt itself finds out whether a missing document is a lost history.
	if err != nil && GetErrorCode(err) != protocol.CodeNotFound {
		return nil, err
	}
	fence := &protocol.Fence{Count: response.GetLocation().GetFenceCount(), IsRetry: f.hasAttempt}
	f.hasAttempt = true
	return fence, nil
}

func newLocateRequest(documentID string) *protocol.Request {
	return &protocol.Request{DocumentId: documentID, Operation: &protocol.Request_Locate{Locate: &protocol.Locate{}}}
}

// exchangeRequest sends request once and waits for its Response. It runs without Client.mutex.
func (c *connection) exchangeRequest(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	responses := make(chan *protocol.Response, 1)
	blocked := c.client.beginWait()
	defer c.client.endWait()
	c.client.mutex.Lock()
	pending := &pendingRequest{request: request, responses: responses}
	c.sendPendingRequest(pending)
	c.client.unlock()

	select {
	case response := <-responses:
		if response.Error != nil {
			return nil, response.Error
		}
		return response, nil
	case <-c.ctx.Done():
		return nil, context.Cause(c.ctx)
	case <-ctx.Done():
	case <-blocked:
	}
	c.client.mutex.Lock()
	defer c.client.unlock()
	c.takeRequest(pending.id)
	pending.request = nil
	return nil, cmp.Or(ctx.Err(), ErrCallbackBlocked)
}

// pendingRequest is one attempt of a Request. id is 0 until it is sent, and request is nil once it is abandoned.
type pendingRequest struct {
	id        uint32
	request   *protocol.Request
	responses chan<- *protocol.Response
}

func (c *connection) sendPendingRequest(pending *pendingRequest) {
	switch {
	case pending.request == nil:
	case !c.hasRequestCredit():
		c.heldForCredits = append(c.heldForCredits, pending)
	case !c.canSendRequest():
		c.holdRequest(func() { c.sendPendingRequest(pending) }, false)
	default:
		pending.id = c.allocateID()
		c.requests[pending.id] = pending.responses
		c.addAwaited(1)
		c.sendMessage(&protocol.ClientMessage{Id: pending.id, Body: &protocol.ClientMessage_Request{Request: pending.request}})
	}
}

// takeRequest ends the wait for a request. It returns nil if there is none with id.
func (c *connection) takeRequest(id uint32) chan<- *protocol.Response {
	responses := c.requests[id]
	if responses != nil {
		delete(c.requests, id)
		c.addAwaited(-1)
	}
	return responses
}
