package auth_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func TestPrefixEndsAtBoundary(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	for prefix, coverage := range map[string]map[string]bool{
		"team-7":  {"team-7": true, "team-7/x": true, "team-70/x": false, "team-7-old/x": false, "team-7é": false, "team-": false},
		"team-7/": {"team-7/x": true, "team-7": false},
		"user:7:": {"user:7:x": true, "user:70:x": false},
		"café":    {"café/x": true, "cafés/x": false},
		"":        {"x": true},
	} {
		token := issuer.SignClaims(auth.Claims{Prefix: &prefix, Permissions: []auth.Permission{auth.Read}}, time.Hour)
		for documentID, isCovered := range coverage {
			_, failure := issuer.Verifier.Authorize(token, documentID, auth.Read)
			require.Equal(t, isCovered, failure == nil, "prefix %q and document %q", prefix, documentID)
		}
	}
}

func TestRestrictionsOfIssuerAreNotIgnored(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	key, err := auth.LoadPrivateKey(issuer.PrivateKeyFile)
	require.NoError(t, err)
	type object = map[string]any
	expiresAt := time.Now().Add(time.Hour)
	for _, test := range []struct {
		header, claims object
		expectedCode   string
	}{
		{object{"kid": "1"}, object{"iss": "login", "email": "a@example.com"}, ""},
		{nil, object{"jti": 7, "iat": "2027-01-01"}, ""},
		{object{"crit": []string{"region"}, "region": "eu"}, nil, protocol.CodeTokenInvalid},
		{nil, object{"aud": []string{}}, protocol.CodeTokenInvalid},
		{nil, object{"aud": "billing"}, protocol.CodeTokenInvalid},
		{nil, object{"aud": []string{"billing", "search"}}, protocol.CodeTokenInvalid},
		{nil, object{"exp": expiresAt.UnixMilli()}, protocol.CodeTokenInvalid},
		{nil, object{"exp": 1e300}, protocol.CodeTokenInvalid},
		{nil, object{"sub": strings.Repeat("x", protocol.MaxIDBytes+1)}, protocol.CodeTokenInvalid},
		{nil, object{"document": nil, "Prefix": ""}, protocol.CodeTokenInvalid},
	} {
		claims := jwt.MapClaims{"exp": expiresAt.Unix(), "document": "notes", "permissions": []string{"write"}}
		maps.Copy(claims, test.claims)
		unsigned := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims)
		maps.Copy(unsigned.Header, test.header)
		token, err := unsigned.SignedString(key)
		require.NoError(t, err)
		require.Equal(t, test.expectedCode, getRefusal(issuer.Verifier, token), "%v %v", test.header, test.claims)
	}
}
