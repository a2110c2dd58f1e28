package yjs

// ClientSet holds the Yjs clients that map to true.
type ClientSet map[uint64]bool

// elementStore has elements, and each client's clock below which Yjs is known to apply them.
type elementStore interface {
	getClock(client uint64) uint64
	setClock(client, clock uint64)
	findRun(id itemID) (_ run, found bool)
}

// integrateElement reports whether Yjs would apply the element id, and raises the clocks of store as far as it has looked.
// A client is in isWaiting while it is on the stack, and stays there if its dependency is missing.
func integrateElement(store elementStore, isWaiting ClientSet, id itemID) bool {
	isMissing := func(prefix clientPrefix) bool { return prefix.end > 0 && prefix.end > store.getClock(prefix.client) }
	target := id.getPrefix()
	if !isMissing(target) || isWaiting[id.client] {
		return !isMissing(target)
	}
	for stack := []clientPrefix{target}; len(stack) > 0; {
		required := stack[len(stack)-1]
		if isWaiting[required.client] = isMissing(required); !isWaiting[required.client] {
			stack = stack[:len(stack)-1]
			continue
		}
		next, found := store.findRun(itemID{required.client, store.getClock(required.client)})
		if !found {
			return false
		}
		missing := next.dependencies[0]
		if !isMissing(missing) {
			missing = next.dependencies[1]
		}
		switch {
		case !isMissing(missing):
			store.setClock(required.client, next.end)
		case isWaiting[missing.client]:
			return false
		default:
			stack = append(stack, missing)
		}
	}
	return true
}

// integrator finds the elements that Yjs would apply, and not keep pending for a missing dependency. The
// document must not change while it is in use.
type integrator struct {
	document  *Document
	isWaiting ClientSet

	// The remaining fields are nil unless the document is extended. Without them, clientState.integrated has the results.
	stored *integrator
	// assumed holds further elements that count as integrated, and clocks the results.
	assumed, clocks StateVector
	added           map[uint64][]block
}

func newIntegrator(d *Document) *integrator {
	return &integrator{document: d, isWaiting: ClientSet{}}
}

// newExtendedIntegrator considers the elements below vector and those of update too.
func newExtendedIntegrator(d *Document, vector StateVector, update *Update) *integrator {
	g := newIntegrator(d)
	g.stored, g.assumed, g.clocks, g.added = newIntegrator(d), vector, StateVector{}, map[uint64][]block{}
	for _, insertion := range update.insertions {
		g.added[insertion.client] = insertion.blocks
	}
	return g
}

// getClock returns the end of the elements of client that are known to be integrated.
func (g *integrator) getClock(client uint64) uint64 {
	if g.stored == nil {
		return g.document.getClient(client).integrated
	}
	clock, found := g.clocks[client]
	if !found {
		clock = max(g.assumed[client], g.stored.integrateStored(client))
		g.clocks[client] = clock
	}
	return clock
}

func (g *integrator) setClock(client, clock uint64) {
	if g.stored == nil {
		g.document.clients[client].integrated = clock
	} else {
		g.clocks[client] = clock
	}
}

func (g *integrator) findRun(id itemID) (_ run, found bool) {
	state := g.document.getClient(id.client)
	state.sortBlocks()
	for _, blocks := range [...][]block{state.blocks, g.added[id.client]} {
		if index := searchBlocks(blocks, id.clock); index < len(blocks) && blocks[index].start <= id.clock {
			header := blocks[index].decode()
			return run{header.clockRange, header.getDependencies(id.client)}, true
		}
	}
	return run{}, false
}

// integrateElement reports whether Yjs would apply the element id.
func (g *integrator) integrateElement(id itemID) bool { return integrateElement(g, g.isWaiting, id) }

// integrateStored returns the end of the elements of client that Yjs would apply.
func (g *integrator) integrateStored(client uint64) uint64 {
	if inserted := g.document.getClient(client).inserted.getSet(); len(inserted) > 0 {
		g.integrateElement(itemID{client, inserted[len(inserted)-1].end - 1})
	}
	return g.getClock(client)
}

// getIntegratedVector returns the state vector of a client that has loaded the document.
func (d *Document) getIntegratedVector() StateVector {
	vector, g := make(StateVector, len(d.clients)), newIntegrator(d)
	for client := range d.clients {
		vector[client] = g.integrateStored(client)
	}
	return vector
}
