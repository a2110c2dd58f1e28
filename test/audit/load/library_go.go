package load

import (
	"context"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/test/audit/history"
)

type goLibrary struct {
	fabric  *client.Client
	session *client.Session
}

func (w *workload) newGoClient(seedURLs []string) (*client.Client, error) {
	config := client.Config{URLs: seedURLs}
	if w.TokenFile != "" {
		config.Token = func(context.Context, string) (string, error) { return w.readToken(), nil }
	}
	return client.New(config)
}

func openGoLibrary(user *libraryUser) (library, error) {
	fabric, err := user.newGoClient(user.seedURLs)
	if err != nil {
		return nil, err
	}
	session, err := fabric.Open(user.document, client.SessionOptions{
		ClientID: user.clientID, ReadOnly: user.isViewer,
		OnOpen: func(opened client.Opened) {
			user.handleOpen(history.Response{Seq: opened.Seq, Epoch: opened.Epoch, Owner: opened.Owner})
		},
		OnPage: func(page *client.Page) { user.handlePage(convertPage(page)) },
		OnAck: func(ack client.Ack) {
			user.handleAck(ack.ClientSeq, history.Response{Seq: ack.Seq, Epoch: ack.Epoch, Owner: ack.Owner, StoredAt: ack.StoredAt})
		},
		OnError: user.handleError,
	})
	return goLibrary{fabric, session}, err
}

func (l goLibrary) submitEdit(data []byte) error {
	_, err := l.session.Submit(data)
	return err
}

func (l goLibrary) closeSession() { l.fabric.Close() }
