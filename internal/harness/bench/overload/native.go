package overload

import (
	"context"
	"sync"

	"github.com/bivane/fabric/client"
)

// These bound the backlog in the client libraries.
const (
	maxPendingEdits    = 1_000_000
	maxPendingRequests = 100_000
)

// newClient returns a client that knows only the target, so that no other node takes a part of the load.
func (r *run) newClient(ctx context.Context) (*client.Client, error) {
	config := client.Config{Sites: []client.Site{{Name: r.target.Site, URLs: []string{r.target.ClientURL}}}}
	if r.HasTenants {
		config.Token = func(context.Context, string) (string, error) { return r.loadToken, nil }
	}
	connected, err := client.New(config)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, connected.Close)
	return connected, connected.WaitConnected(ctx)
}

func (r *run) connectClients(ctx context.Context) ([]*client.Client, error) {
	clients := make([]*client.Client, r.ClientCount)
	return clients, forEachIndex(len(clients), func(index int) (err error) {
		clients[index], err = r.newClient(ctx)
		return err
	})
}

// callbackQueue holds the callbacks of one writer's unfinished edits, in order.
type callbackQueue struct {
	mutex     sync.Mutex
	callbacks []func(error)
	// failure is the result of every edit once the writer has failed.
	failure error
}

func (q *callbackQueue) addEdit(done func(error)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.failure != nil {
		done(q.failure)
		return
	}
	q.callbacks = append(q.callbacks, done)
}

func (q *callbackQueue) finishEdit() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.failure == nil {
		q.callbacks[0](nil)
		q.callbacks = q.callbacks[1:]
	}
}

func (q *callbackQueue) failEdits(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, done := range q.callbacks {
		done(err)
	}
	q.callbacks, q.failure = nil, err
}

func (r *run) prepareNativeEdits(ctx context.Context) (*workload, error) {
	clients, err := r.connectClients(ctx)
	if err != nil {
		return nil, err
	}
	sessions, queues, data := make([]*client.Session, r.DocumentCount), make([]callbackQueue, r.DocumentCount), make([]byte, editBytes)
	load := &workload{maxPendingCount: maxPendingEdits, start: func(index int, done func(error)) {
		index %= len(sessions)
		queues[index].addEdit(done)
		if _, err := sessions[index].Submit(data); err != nil {
			queues[index].failEdits(err)
		}
	}}
	return load, forEachIndex(len(sessions), func(index int) (err error) {
		context.AfterFunc(ctx, func() { queues[index].failEdits(ctx.Err()) })
		sessions[index], err = openSession(ctx, clients[index%len(clients)], r.getDocumentID(index), client.SessionOptions{
			OnAck: func(client.Ack) { queues[index].finishEdit() }, OnError: queues[index].failEdits,
		})
		return err
	})
}

// openSession returns when the session has received the whole document.
func openSession(ctx context.Context, opener *client.Client, documentID string, options client.SessionOptions) (*client.Session, error) {
	synced := make(chan struct{})
	signalSynced := sync.OnceFunc(func() { close(synced) })
	options.OnSynced = func(uint64) { signalSynced() }
	session, err := opener.Open(documentID, options)
	if err != nil {
		return nil, err
	}
	select {
	case <-synced:
		return session, nil
	case <-session.Done():
		return nil, session.Err()
	case <-ctx.Done():
		session.Close()
		return nil, ctx.Err()
	}
}

func viewDocument(ctx context.Context, viewer *client.Client, documentID string) error {
	session, err := openSession(ctx, viewer, documentID, client.SessionOptions{ReadOnly: true})
	if err == nil {
		session.Close()
	}
	return err
}

// prepareNativeRequests spreads the calls of send over the clients.
func (r *run) prepareNativeRequests(ctx context.Context, send func(context.Context, *client.Client, int) error) (*workload, error) {
	clients, err := r.connectClients(ctx)
	if err != nil {
		return nil, err
	}
	return newWorkload(ctx, maxPendingRequests, func(ctx context.Context, index int) error {
		return send(ctx, clients[index%len(clients)], index)
	}), r.createDocuments(ctx)
}

func (r *run) prepareNativeOpens(ctx context.Context) (*workload, error) {
	return r.prepareNativeRequests(ctx, func(ctx context.Context, sender *client.Client, index int) error {
		return viewDocument(ctx, sender, r.getDocumentID(index))
	})
}

func (r *run) prepareNativeCreations(ctx context.Context) (*workload, error) {
	return r.prepareNativeRequests(ctx, func(ctx context.Context, sender *client.Client, index int) error {
		_, err := sender.Create(ctx, getCreatedID(index))
		return err
	})
}

func (r *run) prepareNativeReads(ctx context.Context) (*workload, error) {
	return r.prepareNativeRequests(ctx, func(ctx context.Context, sender *client.Client, index int) error {
		_, err := sender.Read(ctx, r.getDocumentID(index), client.ReadOptions{})
		return err
	})
}
