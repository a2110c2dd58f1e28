package auth

import (
	"context"
	"io"
	"net/http"

	"github.com/bivane/fabric/client/protocol"
)

// BindRequest returns r with grant in its context. Once grant is revoked in scope, that context ends and reads of the body fail,
// so a request whose body ends after the revocation has no effect.
func (v *Verifier) BindRequest(r *http.Request, grant *Grant, scope Scope) (*http.Request, context.CancelFunc) {
	ctx, stopWatch := v.BindContext(WithGrant(r.Context(), grant), grant, scope)
	bound := r.WithContext(ctx)
	bound.Body = revocableBody{r.Body, func() *protocol.Error { return v.CheckRevocation(grant, scope) }}
	return bound, stopWatch
}

type revocableBody struct {
	io.ReadCloser
	checkRevocation func() *protocol.Error
}

func (b revocableBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if refusal := b.checkRevocation(); refusal != nil {
		return 0, refusal
	}
	return count, err
}
