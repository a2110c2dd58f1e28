package auth_test

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func writeFile(t *testing.T, path, content string) {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
}

// runForEachRemoval runs test, on a simulated clock, for each way to remove all keys of a file.
func runForEachRemoval(t *testing.T, test func(t *testing.T, removeKeys func(path string))) {
	for name, content := range map[string]string{"deleted": "", "empty": "", "commented": "\ufeff\r\n  # -----BEGIN PUBLIC KEY-----\n"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test(t, func(path string) {
					if writeFile(t, path, content); name == "deleted" {
						require.NoError(t, os.Remove(path))
					}
				})
			})
		})
	}
}

// journal/bugs/removed-token-key-stays-valid.md
func TestRemovingTheOnlyKeyOfOneFileRevokesIt(t *testing.T) {
	runForEachRemoval(t, func(t *testing.T, removeKeys func(string)) {
		old, next := authtest.NewIssuer(t), authtest.NewIssuer(t)
		verifier, err := auth.NewVerifier(auth.Config{KeyFiles: []string{old.PublicKeyFile, next.PublicKeyFile}})
		require.NoError(t, err)
		oldToken := old.SignClaims(newClaims(), time.Hour)
		grant, _ := verifier.Authorize(oldToken, "notes", auth.Read)
		ended := make(chan *protocol.Error, 1)
		defer verifier.Watch(grant, "notes", nil, func(failure *protocol.Error) { ended <- failure })()

		removeKeys(old.PublicKeyFile)
		for _, expected := range []string{protocol.CodeUnavailable, protocol.CodeUnavailable, protocol.CodeTokenInvalid} {
			_ = verifier.Reload()
			synctest.Wait()
			require.Equal(t, expected, getRefusal(verifier, oldToken))
			require.Len(t, ended, 1)
			require.Empty(t, getRefusal(verifier, next.SignClaims(newClaims(), time.Hour)))
			require.Equal(t, protocol.CodeTokenInvalid, getRefusal(verifier, authtest.NewIssuer(t).SignClaims(newClaims(), time.Hour)))
			time.Sleep(30 * time.Second)
		}
	})
}

func TestRewriteOfAKeyFileCausesOnlyRetryableRefusals(t *testing.T) {
	runForEachRemoval(t, func(t *testing.T, removeKeys func(string)) {
		issuer, other := authtest.NewIssuer(t), authtest.NewIssuer(t)
		verifier, err := auth.NewVerifier(auth.Config{KeyFiles: []string{issuer.PublicKeyFile, other.PublicKeyFile}})
		require.NoError(t, err)
		token, key := issuer.SignClaims(newClaims(), time.Hour), readFile(t, issuer.PublicKeyFile)
		rewriteFile := func(content string) (refusal string) {
			removeKeys(issuer.PublicKeyFile)
			_ = verifier.Reload()
			require.Equal(t, protocol.CodeUnavailable, getRefusal(verifier, token))
			writeFile(t, issuer.PublicKeyFile, content)
			require.NoError(t, verifier.Reload())
			return getRefusal(verifier, token)
		}
		require.Empty(t, rewriteFile(key))
		time.Sleep(2 * time.Minute)
		require.Equal(t, protocol.CodeTokenInvalid, rewriteFile(readFile(t, other.PublicKeyFile)))
	})
}

func TestRemovingTheLastKeyRevokesItAfterAGracePeriod(t *testing.T) {
	runForEachRemoval(t, func(t *testing.T, removeKeys func(string)) {
		issuer := authtest.NewIssuer(t)
		token, key := issuer.SignClaims(newClaims(), time.Hour), readFile(t, issuer.PublicKeyFile)
		reloadAfter := func(delay time.Duration) (refusal string) {
			time.Sleep(delay)
			require.Error(t, issuer.Verifier.Reload())
			return getRefusal(issuer.Verifier, token)
		}
		for range 2 {
			removeKeys(issuer.PublicKeyFile)
			require.Empty(t, reloadAfter(0)+reloadAfter(5*time.Second))
			require.Equal(t, protocol.CodeUnavailable, reloadAfter(5*time.Second))
			require.Equal(t, protocol.CodeTokenInvalid, reloadAfter(time.Minute))
			require.Equal(t, protocol.CodeTokenInvalid, getRefusal(issuer.Verifier, "malformed"))
			writeFile(t, issuer.PublicKeyFile, key)
			require.NoError(t, issuer.Verifier.Reload())
		}
	})
}

func TestStartNeedsEveryKeyFileAndOneKey(t *testing.T) {
	old, next := authtest.NewIssuer(t), authtest.NewIssuer(t)
	loadFiles := func(paths ...string) error {
		_, err := auth.NewVerifier(auth.Config{KeyFiles: paths})
		return err
	}
	writeFile(t, old.PublicKeyFile, "")
	require.NoError(t, loadFiles(old.PublicKeyFile, next.PublicKeyFile))
	require.Error(t, loadFiles(old.PublicKeyFile))
	require.ErrorIs(t, loadFiles(old.PublicKeyFile+".misspelled", next.PublicKeyFile), os.ErrNotExist)
	writeFile(t, old.PublicKeyFile, `{"keys": []}`)
	require.ErrorContains(t, loadFiles(old.PublicKeyFile, next.PublicKeyFile), "no PEM block")
}
