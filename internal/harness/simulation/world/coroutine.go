package world

import (
	"fmt"
	"iter"
	"runtime/debug"
)

// coroutine runs a function that can suspend itself. It never runs at the same time as its caller.
type coroutine struct {
	pool *coroutinePool
	body func()
	// The value that these pass is whether body has returned.
	next  func() (bool, bool)
	yield func(bool) bool
}

// coroutinePool reuses coroutines, because growing a new stack costs more than most turns.
type coroutinePool struct {
	idle  []*coroutine
	stops []func()
}

// startCoroutine returns a coroutine that is suspended before body.
func (p *coroutinePool) startCoroutine(body func()) *coroutine {
	if len(p.idle) == 0 {
		added := &coroutine{pool: p}
		next, stop := iter.Pull(added.runBodies)
		added.next, p.idle, p.stops = next, append(p.idle, added), append(p.stops, stop)
	}
	c := p.idle[len(p.idle)-1]
	c.body, p.idle = body, p.idle[:len(p.idle)-1]
	return c
}

func (c *coroutine) runBodies(yield func(bool) bool) {
	defer func() {
		// iter.Pull passes on a panic without its stack.
		if cause := recover(); cause != nil {
			panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		}
	}()
	c.yield = yield
	for c.body(); yield(true); {
		c.body()
	}
}

func (c *coroutine) resume() (hasEnded bool) {
	if hasEnded, _ = c.next(); hasEnded {
		c.pool.idle = append(c.pool.idle, c)
	}
	return hasEnded
}

func (c *coroutine) suspend() { c.yield(false) }

// Close stops every node. A world in which CPU time was not free is garbage only after that.
func (w *World) Close() {
	for _, node := range w.nodes {
		node.boot = nil
	}
	for _, stop := range w.coroutines.stops {
		stop()
	}
}
