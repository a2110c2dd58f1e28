package faults

import (
	"errors"
	"syscall"
	"time"
)

const throttlePeriod = 50 * time.Millisecond

// repeatThrottling lets nodes run for 2% to 10% of each period, as a CPU quota does. Signals need no root.
func (i *injector) repeatThrottling() error {
	return i.repeatFault(func() error {
		runTime, duration := time.Duration(1+i.random.IntN(5))*time.Millisecond, min(4*i.drawDuration(), time.Until(i.endAt))
		endAt := time.Now().Add(duration)
		return runConcurrently(i.selectSiteOrNode(), func(node *Node) (err error) {
			i.logger.Printf("%s: throttle to %v in %v for %v", node.Name, runTime, throttlePeriod, duration)
			for err == nil && time.Now().Before(endAt) {
				err = node.pauseProcess(throttlePeriod - runTime)
				time.Sleep(runTime)
			}
			return err
		})
	})
}

func (n *Node) pauseProcess(duration time.Duration) error {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	err := n.sendSignal(syscall.SIGSTOP)
	time.Sleep(duration)
	return errors.Join(err, n.sendSignal(syscall.SIGCONT))
}
