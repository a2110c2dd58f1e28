package auth_test

import (
	"errors"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func newAdminClaims(subject string, issuedAt *jwt.NumericDate) auth.Claims {
	claims := auth.Claims{Prefix: new(""), Permissions: []auth.Permission{auth.Admin}}
	claims.Subject, claims.IssuedAt = subject, issuedAt
	return claims
}

func getRefusalCode(_ *auth.Grant, failure *protocol.Error) string { return failure.GetCode() }

func TestRevocationRefusesEarlierTokensOfItsSubjectUnderItsPrefix(t *testing.T) {
	issuer, now := authtest.NewIssuer(t), time.Now()
	verifier := issuer.Verifier
	earlier := issuer.SignClaims(newAdminClaims("ann", jwt.NewNumericDate(now)), time.Hour)
	require.Empty(t, getRefusalCode(verifier.Authorize(earlier, "team-7/a", auth.Write)), "the grant is now cached")
	verifier.AddRevocation("ann", "team-7", now.Unix())

	for documentID, expected := range map[string]string{"team-7": protocol.CodeTokenRevoked, "team-7/a": protocol.CodeTokenRevoked, "team-70/a": ""} {
		require.Equal(t, expected, getRefusalCode(verifier.Authorize(earlier, documentID, auth.Read)), documentID)
	}
	for prefix, expected := range map[string]string{"": protocol.CodeTokenRevoked, "team-7/a/": protocol.CodeTokenRevoked, "team-8/": ""} {
		require.Equal(t, expected, getRefusalCode(verifier.AuthorizePrefix(earlier, prefix, auth.Read)), prefix)
	}
	for token, expected := range map[string]string{
		issuer.SignClaims(newAdminClaims("ann", nil), time.Hour):                                               protocol.CodeTokenRevoked,
		issuer.SignClaims(newAdminClaims("ann", jwt.NewNumericDate(now.Add(time.Second))), time.Hour):          "",
		issuer.SignClaims(newAdminClaims("ann", jwt.NewNumericDate(time.Unix(now.UnixMilli(), 0))), time.Hour): protocol.CodeTokenRevoked,
		issuer.SignClaims(newAdminClaims("bob", nil), time.Hour):                                               "",
	} {
		require.Equal(t, expected, getRefusalCode(verifier.Authorize(token, "team-7/a", auth.Read)))
	}
	require.Empty(t, getRefusalCode(verifier.AuthorizeCluster(earlier)))
	require.Empty(t, getRefusalCode(verifier.AuthorizeRevocation(earlier, "team-7")), "an operator can still revoke that tenant's admin")
	verifier.AddRevocation("ann", "", now.Unix())
	require.Equal(t, protocol.CodeTokenRevoked, getRefusalCode(verifier.AuthorizeRevocation(earlier, "team-7")))
	require.Equal(t, protocol.CodeTokenRevoked, getRefusalCode(verifier.AuthorizeCluster(earlier)))
}

func TestWatchEndsAtARevocationThatFollowsTheAuthorization(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	grant, failure := issuer.Verifier.Authorize(issuer.SignClaims(newAdminClaims("ann", nil), time.Hour), "a", auth.Read)
	require.Nil(t, failure)
	issuer.Verifier.AddRevocation("ann", "", time.Now().Unix())
	ended := make(chan *protocol.Error, 1)
	defer issuer.Verifier.Watch(grant, "a", nil, func(failure *protocol.Error) { ended <- failure })()
	require.Equal(t, protocol.CodeTokenRevoked, (<-ended).Code)
}

func TestTokenThatCouldOutliveARevocationIsRefused(t *testing.T) {
	issuer, now := authtest.NewIssuer(t), time.Now()
	verifier, err := auth.NewVerifier(auth.Config{KeyFiles: []string{issuer.PublicKeyFile}, GetMaxLifetime: func() time.Duration { return time.Hour }})
	require.NoError(t, err)
	for name, test := range map[string]struct {
		issuedAt  *jwt.NumericDate
		remaining time.Duration
		expected  string
	}{
		"at the limit":             {jwt.NewNumericDate(now), time.Hour, ""},
		"at the limit without iat": {nil, time.Hour, ""},
		"long without iat":         {nil, 2 * time.Hour, protocol.CodeTokenInvalid},
		"long and near its end":    {jwt.NewNumericDate(now.Add(-2 * time.Hour)), time.Minute, protocol.CodeTokenInvalid},
		"iat in the future":        {jwt.NewNumericDate(now.Add(5 * time.Minute)), time.Hour, protocol.CodeTokenInvalid},
	} {
		token := issuer.SignClaims(newAdminClaims("ann", test.issuedAt), test.remaining)
		require.Equal(t, test.expected, getRefusalCode(verifier.Authorize(token, "a", auth.Read)), name)
	}
	monitor := issuer.SignClaims(auth.Claims{Prefix: new(""), Permissions: []auth.Permission{auth.Monitor}}, 8760*time.Hour)
	require.Empty(t, getRefusalCode(verifier.AuthorizeMonitoring(monitor)))
}

func TestLongTokenWithoutAnIssueTimeStaysRefusedAfterItsRevocationHasExpired(t *testing.T) {
	issuer, now := authtest.NewIssuer(t), time.Now()
	verifier, err := auth.NewVerifier(auth.Config{
		KeyFiles: []string{issuer.PublicKeyFile}, GetMaxLifetime: func() time.Duration { return time.Hour }, ReadClock: func() time.Time { return now },
	})
	require.NoError(t, err)
	token := issuer.SignClaims(newAdminClaims("ann", nil), 10*time.Hour)
	verifier.AddRevocation("ann", "", now.Unix())
	now = now.Add(9*time.Hour + 30*time.Minute)
	verifier.RemoveRevocation("ann", "")
	var symptom error
	if _, refusal := verifier.Authorize(token, "a", auth.Write); refusal == nil {
		symptom = errors.New("the token is accepted in its last max_token_lifetime")
	}
	knownbug.ExpectFailure(t, symptom)
}
