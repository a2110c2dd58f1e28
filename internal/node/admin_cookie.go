package node

import (
	"context"
	"crypto/subtle"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/security/auth"
)

// adminCookie authorizes the commands that change state at a node without token keys.
type adminCookie struct {
	// value is empty at a node with keys, which checks tokens instead.
	value, dataDirectory string
}

// loadAdminCookie follows openStore, which creates and locks data_dir.
func (n *node) loadAdminCookie(context.Context) (err error) {
	if n.secrets.verifier != nil {
		return nil
	}
	if n.cookie.dataDirectory, err = filepath.Abs(n.config.DataDirectory); err == nil {
		n.cookie.value, err = admin.LoadCookie(n.cookie.dataDirectory)
	}
	if err != nil {
		return fmt.Errorf("data_dir: %w", err)
	}
	return nil
}

// admitCommand reports whether r may change state, and otherwise answers it.
func (c adminCookie) admitCommand(w http.ResponseWriter, r *http.Request) bool {
	if c.value == "" || subtle.ConstantTimeCompare([]byte(auth.GetBearerToken(r)), []byte(c.value)) == 1 {
		return true
	}
	w.Header().Set(admin.HeaderDataDirectory, url.PathEscape(c.dataDirectory))
	problem.Write(w, protocol.NewError(protocol.CodeTokenMissing, "this node has no token_key_files, so a command that changes state needs "+
		"the content of %s as its token: run it as a user who can read that file, or set --token", filepath.Join(c.dataDirectory, admin.CookieFileName)))
	return false
}
