package load

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"os"
	"strings"

	"github.com/bivane/fabric/test/audit/history"
)

func (w *workload) readToken() string {
	token, _ := os.ReadFile(w.TokenFile) // A node that needs the token answers token_missing.
	return strings.TrimSpace(string(token))
}

func (w *workload) selectToken(request operation) string { return cmp.Or(request.token, w.readToken()) }

// decodeSubject returns the "sub" of a JWT, or "".
func decodeSubject(token string) string {
	_, rest, _ := strings.Cut(token, ".")
	encoded, _, _ := strings.Cut(rest, ".")
	payload, _ := base64.RawURLEncoding.DecodeString(encoded)
	var claims struct{ Sub string }
	_ = json.Unmarshal(payload, &claims) // A node refuses a malformed token.
	return claims.Sub
}

// shareClientID has a subject continue the client_id of a token without one. That token then repeats its
// edit, and another subject tries to take the ID.
func (w *workload) shareClientID() {
	edits := w.newClientEdits(w.selectHotDocument(), 3, 0)
	edits[0].token = w.TokenWithoutSubject
	w.callUntilDefinite(edits[0])
	w.callUntilDefinite(edits[1])
	w.appendBatch(w.selectNode(), edits[:1])
	w.appendAsOtherSubject(edits[2:])
}

// appendAsOtherSubject uses HTTP, because a session would get an alias.
func (w *workload) appendAsOtherSubject(edits []operation) {
	edit := edits[0]
	edit.token, edit.body, edit.isHTTPOnly = w.TokenOfOtherSubject, []byte("taken"), true
	w.callUntilDefinite(edit)
}

// appendAfterRefresh changes a session's token to one with a subject. The edit has that subject, or is not stored.
func (w *workload) appendAfterRefresh() {
	edit := w.newClientEdits(w.selectHotDocument(), 1, 0)[0]
	edit.openingToken = w.TokenWithoutSubject
	w.callOnce(w.selectNode(), history.Native, edit)
	edit.openingToken = ""
	w.callUntilDefinite(edit)
}
