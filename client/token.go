package client

import (
	"errors"
	"fmt"

	"github.com/bivane/fabric/client/protocol"
)

// maxTokenAttempts is how many tokens in a row may be refused with a code. A saved token is invalid
// after a key rotation. An application's cache may return an expired one for a few more seconds.
var maxTokenAttempts = map[string]int{protocol.CodeTokenInvalid: 2, protocol.CodeTokenExpired: 5}

// credential is the token of a session.
type credential struct {
	token         string
	fetchingToken bool
}

func (c *Client) canReplaceToken(failure *Error, refusalCount int) bool {
	return c.config.Token != nil && refusalCount < maxTokenAttempts[failure.Code]
}

// ensureToken reports whether the session can be opened now. If not, it is opened once it has a token.
func (s *Session) ensureToken() bool {
	if s.client.config.Token == nil || s.token != "" {
		return true
	}
	s.fetchToken()
	return false
}

func (s *Session) fetchToken() {
	if s.fetchingToken || s.client.config.Token == nil {
		return
	}
	s.fetchingToken = true
	go func() {
		ctx := s.client.ctx
		for attempt := 0; !s.handleToken(s.client.config.Token(ctx, s.documentID)); attempt++ {
			if !waitFor(ctx, getBackoff(attempt), nil) {
				return
			}
		}
	}()
}

// handleToken takes the result of Config.Token, and returns false if it must be called again.
func (s *Session) handleToken(token string, err error) (finished bool) {
	s.client.mutex.Lock()
	defer s.client.unlockAndDispatch()
	if s.err != nil {
		return true
	}
	if err == nil && token == "" {
		err = errors.New("the token is empty")
	}
	if err != nil {
		s.reportRetry(fmt.Errorf("get a token: %w", err))
		return false
	}
	s.token, s.fetchingToken = token, false
	if failure := protocol.ValidateTokenSize(token); failure != nil {
		s.endSession(failure)
	} else if s.connection == nil {
		s.sendOpen()
	} else {
		body := &protocol.ClientMessage_RefreshToken{RefreshToken: &protocol.RefreshToken{Token: token}}
		s.connection.sendMessage(&protocol.ClientMessage{Id: s.id, Body: body})
	}
	return true
}
