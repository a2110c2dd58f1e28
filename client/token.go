package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bivane/fabric/client/protocol"
)

// maxTokenAttempts is how many tokens in a row may be refused with a code. A saved token is invalid
// after a key rotation or a revocation. An application's cache may return an expired one for a few more seconds.
var maxTokenAttempts = map[string]int{protocol.CodeTokenInvalid: 2, protocol.CodeTokenRevoked: 2, protocol.CodeTokenExpired: 5}

// credential is the token of a session.
type credential struct {
	token         string
	fetchingToken bool
	tokenRefusals tokenRefusals
}

// tokenRefusals holds the consecutive refusals of one session or request.
type tokenRefusals struct {
	count int
	// disputingNode is the first node that has called a token expired which, by the client's clock, is not.
	disputingNode string
	// isConfirmed is set once a second node has done so, which shows that the client's clock is wrong.
	isConfirmed bool
}

// handleRefusal reports whether to try again with a new token. It requires Client.mutex.
func (r *tokenRefusals) handleRefusal(conn *connection, token string, failure *Error) (shouldRetry bool) {
	if conn.client.config.Token == nil {
		return false
	}
	// The first refusal may be of an old token whose key was removed.
	if r.count > 0 && !r.isConfirmed && failure.Code == protocol.CodeTokenExpired && isUnexpired(token) {
		r.disputingNode = cmp.Or(r.disputingNode, conn.hello.Node)
		r.isConfirmed = r.disputingNode != conn.hello.Node
		if !r.isConfirmed {
			conn.client.avoidNode(conn, failure)
			return true
		}
	}
	r.count++
	return r.count < maxTokenAttempts[failure.Code]
}

// isTokenRefusal reports whether failure, if it answers an Open, means that the node has not accepted that Open.
func isTokenRefusal(failure *Error) bool {
	return slices.Contains([]string{protocol.CodeTokenMissing, protocol.CodeTokenInvalid, protocol.CodeTokenRevoked, protocol.CodePermissionDenied}, failure.Code)
}

// readClaims returns the unverified claims of token, and none if it is not a JWT.
func readClaims(token string) jwt.MapClaims {
	claims := jwt.MapClaims{}
	_, _, _ = jwt.NewParser().ParseUnverified(token, claims)
	return claims
}

// isUnexpired reports whether token is a JWT that expires later, by the client's clock.
func isUnexpired(token string) bool {
	expiresAt, _ := readClaims(token).GetExpirationTime()
	return expiresAt != nil && time.Until(expiresAt.Time) > 0
}

// adoptSubject attributes the session's own edits that have no subject yet to that of token.
func (s *Session) adoptSubject(token string) {
	s.subject, _ = readClaims(token).GetSubject()
	for index := s.queue.inheritedCount; index < len(s.queue.edits); index++ {
		s.queue.edits[index].Subject = cmp.Or(s.queue.edits[index].Subject, s.subject)
	}
}

// checkSubject refuses to send another user's edit, which a node would store a second time, under an alias.
// The unsaved edits of one client ID have one subject, so it checks the next edit and the first of the session's own.
func (s *Session) checkSubject() *Error {
	for _, index := range []int{0, s.queue.inheritedCount} {
		if s.token == "" || index == len(s.queue.edits) {
			break
		}
		if author := s.queue.edits[index].Subject; author != "" && author != s.subject {
			return protocol.NewError(protocol.CodePermissionDenied, "the token has the subject %q, and an unsaved edit is one of %q", s.subject, author)
		}
	}
	return nil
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
	defer s.client.unlock()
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
	s.adoptSubject(token)
	if failure := cmp.Or(protocol.ValidateTokenSize(token), s.checkSubject()); failure != nil {
		s.endWithUnansweredEdits(failure, 0)
	} else if s.connection == nil {
		s.sendOpen()
	} else {
		s.hasRefreshedToken = true
		body := &protocol.ClientMessage_RefreshToken{RefreshToken: &protocol.RefreshToken{Token: token}}
		s.connection.sendMessage(&protocol.ClientMessage{Id: s.id, Body: body})
	}
	return true
}
