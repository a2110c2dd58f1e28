package fabric

import (
	"slices"

	"github.com/bivane/fabric/internal/host"
)

// tunnelWatcher stands for one tunnel, which no link covers.
type tunnelWatcher struct {
	hasEnded  func() bool
	onFailure func(error)
}

// tunnelCheck is one condition, which thousands of tunnels may share.
type tunnelCheck struct {
	key      tunnelKey
	run      func() error
	watchers []tunnelWatcher
}

// tunnelKey has a certificate for the check of membership, and none for that of availability.
type tunnelKey struct {
	nodeName    string
	certificate host.Certificate
}

// tunnelChecks repeats its checks with one timer, which runs only while there are any.
type tunnelChecks struct {
	env    *host.Environment
	checks []*tunnelCheck
}

// addWatcher returns the first result of run, which must be equal for equal keys.
func (t *tunnelChecks) addWatcher(key tunnelKey, run func() error, watcher tunnelWatcher) error {
	if err := run(); err != nil {
		watcher.onFailure(err)
		return err
	}
	if len(t.checks) == 0 {
		t.env.Clock.AfterFunc(tunnelCheckInterval, t.repeatChecks)
	}
	index := slices.IndexFunc(t.checks, func(check *tunnelCheck) bool { return check.key == key })
	if index < 0 {
		index, t.checks = len(t.checks), append(t.checks, &tunnelCheck{key: key, run: run})
	}
	t.checks[index].watchers = append(t.checks[index].watchers, watcher)
	return nil
}

func (t *tunnelChecks) repeatChecks() {
	if t.checks = slices.DeleteFunc(t.checks, (*tunnelCheck).repeat); len(t.checks) > 0 {
		t.env.Clock.AfterFunc(tunnelCheckInterval, t.repeatChecks)
	}
}

func (c *tunnelCheck) repeat() (isFinished bool) {
	if c.watchers = slices.DeleteFunc(c.watchers, func(watcher tunnelWatcher) bool { return watcher.hasEnded() }); len(c.watchers) == 0 {
		return true
	}
	err := c.run()
	if err != nil {
		for _, watcher := range c.watchers {
			watcher.onFailure(err)
		}
	}
	return err != nil
}
