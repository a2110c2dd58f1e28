package auth

import (
	"context"
	"log/slog"
	"time"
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
// It ignores the logger's level, because an operator who raises log_level does not mean to end the audit log.
func LogAction(logger *slog.Logger, action, subject, target string, attributes ...any) {
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "administrative action", 0)
	record.Add(append([]any{"action", action, "subject", subject, "target", target}, attributes...)...)
	_ = logger.Handler().Handle(context.Background(), record) // The node counts the lines that it drops.
}

// LogAction is the function LogAction for a request on the client port. A nil Verifier, which knows no subjects, logs nothing.
func (v *Verifier) LogAction(action string, grant *Grant, documentID string) {
	if v != nil && v.logger != nil {
		LogAction(v.logger, action, grant.Subject(), documentID)
	}
}
