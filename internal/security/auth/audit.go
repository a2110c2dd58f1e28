package auth

import (
	"context"
	"log/slog"
)

type grantKey struct{}

// WithGrant returns a context for GetSubject.
func WithGrant(ctx context.Context, grant *Grant) context.Context {
	return context.WithValue(ctx, grantKey{}, grant)
}

// GetSubject returns the subject of the grant that WithGrant has attached to ctx, or "".
func GetSubject(ctx context.Context) string {
	if grant, found := ctx.Value(grantKey{}).(*Grant); found {
		return grant.Subject()
	}
	return ""
}

// LogAction writes the audit line of an action that needs the permission Admin. subject is that of the caller's token.
func LogAction(logger *slog.Logger, action, subject, target string, attributes ...any) {
	logger.Info("administrative action", append([]any{"action", action, "subject", subject, "target", target}, attributes...)...)
}

// LogAction is the function LogAction for a request on the client port. A nil Verifier, which knows no subjects, logs nothing.
func (v *Verifier) LogAction(action string, grant *Grant, documentID string) {
	if v != nil && v.logger != nil {
		LogAction(v.logger, action, grant.Subject(), documentID)
	}
}
