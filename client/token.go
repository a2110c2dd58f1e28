package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bivane/fabric/client/protocol"
)

// maxTokenAttempts is how many tokens in a row may be refused with a code. A saved token is invalid
// after a key rotation. An application's cache may return an expired one for a few more seconds.
var maxTokenAttempts = map[string]int{protocol.CodeTokenInvalid: 2, protocol.CodeTokenExpired: 5}

// revocationDelay exceeds the resolution of "iat", so the next token is issued later than a refused one.
const revocationDelay = 1100 * time.Millisecond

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
	// revokedCount counts the refusals with token_revoked, the last of which was of a token with the "iat" revokedIssueTime.
	revokedCount     int
	revokedIssueTime time.Time
	// nextFetchAt is zero, or the earliest time at which Config.Token may be called again.
	nextFetchAt time.Time
}

// handleRefusal reports whether to try again with a new token. It requires Client.mutex.
func (r *tokenRefusals) handleRefusal(conn *connection, token string, failure *Error) (shouldRetry bool) {
	if conn.client.config.Token == nil {
		return false
	}
	if failure.Code == protocol.CodeTokenRevoked {
		return r.handleRevocation(token)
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

// handleRevocation reports whether a further token may be issued after the revocation. The first new one may be from the
// revocation's second, or dated back by its issuer. So a refusal is final only if "iat" has not advanced within revocationDelay.
func (r *tokenRefusals) handleRevocation(token string) (shouldRetry bool) {
	previous := r.revokedIssueTime
	if issuedAt, _ := readClaims(token).GetIssuedAt(); issuedAt != nil {
		r.revokedIssueTime = issuedAt.Time
	}
	if r.revokedCount++; r.revokedCount > 1 {
		r.nextFetchAt = time.Now().Add(addJitter(revocationDelay))
	}
	return r.revokedCount <= 2 || r.revokedIssueTime.After(previous)
}

// waitForNextToken returns false if ctx ends before a new token may be fetched.
func (r tokenRefusals) waitForNextToken(ctx context.Context) bool {
	delay := time.Until(r.nextFetchAt)
	return delay <= 0 || waitFor(ctx, delay, nil)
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
	refusals := s.tokenRefusals
	go func() {
		ctx := s.client.ctx
		if !refusals.waitForNextToken(ctx) {
			return
		}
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
