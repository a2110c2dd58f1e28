package fabric

import (
	"slices"

	"github.com/bivane/fabric/internal/host"
)

// tunnelCheck ends a tunnel, which no link covers, when check fails.
type tunnelCheck struct {
	check     func() error
	hasEnded  func() bool
	onFailure func(error)
}

func (c tunnelCheck) run() error {
	err := c.check()
	if err != nil {
		c.onFailure(err)
	}
	return err
}

// tunnelChecks repeats its checks with one timer, which runs only while there are any.
type tunnelChecks struct {
	env    *host.Environment
	checks []tunnelCheck
}

// startCheck returns the first result.
func (t *tunnelChecks) startCheck(added tunnelCheck) error {
	if err := added.run(); err != nil {
		return err
	}
	if t.checks = append(t.checks, added); len(t.checks) == 1 {
		t.env.Clock.AfterFunc(tunnelCheckInterval, t.repeatChecks)
	}
	return nil
}

func (t *tunnelChecks) repeatChecks() {
	if t.checks = slices.DeleteFunc(t.checks, func(c tunnelCheck) bool { return c.hasEnded() || c.run() != nil }); len(t.checks) > 0 {
		t.env.Clock.AfterFunc(tunnelCheckInterval, t.repeatChecks)
	}
}
