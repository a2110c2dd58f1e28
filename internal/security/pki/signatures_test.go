package pki_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/security/pki"
)

func newSigner(t testing.TB) pki.Signer {
	directory := t.TempDir()
	require.NoError(t, pki.CreateAuthority(directory))
	require.NoError(t, pki.IssueNodeCertificate(directory, directory, "paris", "paris-1", []string{"paris-1.example.net"}))
	credentials, err := pki.LoadCredentials(filepath.Join(directory, "ca.crt"), filepath.Join(directory, "paris-1.crt"), filepath.Join(directory, "paris-1.key"))
	require.NoError(t, err)
	authority, err := pki.LoadAuthority(directory)
	require.NoError(t, err)
	return pki.Signer{Credentials: credentials, Authority: authority}
}

func TestSignatureNamesItsSignerAndNeedsATrustedAuthority(t *testing.T) {
	signer, foreign, message := newSigner(t), newSigner(t), []byte("entry")
	own := signer.SignAsNode(message)
	site, node, isValid := signer.Verify(message, own)
	require.Equal(t, []any{"paris", "paris-1", true}, []any{site, node, isValid})
	site, node, isValid = signer.Verify(message, signer.SignAsOperator(message))
	require.Equal(t, []any{"", "", true}, []any{site, node, isValid})
	require.Nil(t, pki.Signer{Credentials: signer.Credentials}.SignAsOperator(message))

	for name, signature := range map[string]*wire.Signature{
		"none":                    nil,
		"another message":         signer.SignAsNode([]byte("other")),
		"a node as the operator":  {Value: own.Value},
		"a foreign node":          foreign.SignAsNode(message),
		"a foreign operator":      foreign.SignAsOperator(message),
		"another node's key":      {Certificates: own.Certificates, Value: foreign.SignAsNode(message).Value},
		"a truncated certificate": {Certificates: own.Certificates[:100], Value: own.Value},
	} {
		_, _, isValid := signer.Verify(message, signature)
		require.False(t, isValid, name)
	}
}

func BenchmarkVerifyNodeSignature(b *testing.B) {
	signer, message := newSigner(b), []byte("entry")
	signature := signer.SignAsNode(message)
	for b.Loop() {
		if _, _, isValid := signer.Verify(message, signature); !isValid {
			b.Fatal("the signature is refused")
		}
	}
	b.ReportMetric(float64(signature.SizeVT()), "signature-bytes")
}
