package auth_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func TestTenantIsThePrefixOrElseTheSubjectOrElseTheDocument(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	getTenant := func(subject string, prefix, document *string) admission.Tenant {
		claims := auth.Claims{Prefix: prefix, Document: document, Permissions: []auth.Permission{auth.Read}}
		claims.Subject = subject
		grant, failure := issuer.Verifier.Authorize(issuer.SignClaims(claims, time.Hour), "team/a", auth.Read)
		require.Nil(t, failure)
		return grant.Tenant()
	}
	team, user, document := getTenant("ann", new("team/"), nil), getTenant("ann", nil, new("team/a")), getTenant("", nil, new("team/a"))
	require.Equal(t, team, getTenant("bob", new("team"), nil))
	require.Equal(t, user, getTenant("ann", new(""), nil))
	tenants := map[admission.Tenant]bool{
		admission.NoTenant: true, team: true, user: true, document: true, getTenant("bob", new(""), nil): true, getTenant("", new(""), nil): true,
	}
	require.Len(t, tenants, 6)
}
