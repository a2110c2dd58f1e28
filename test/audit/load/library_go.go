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

func openGoLibrary(user *libraryUser) (library, error) {
	config := client.Config{URLs: user.seedURLs}
	if user.TokenFile != "" {
		config.Token = func(context.Context, string) (string, error) { return user.readToken(), nil }
	}
	fabric, err := client.New(config)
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
