package load

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"

	"github.com/bivane/fabric/test/audit/history"
)

// typeScriptLibrary is a process that runs Config.TypeScriptCommand.
type typeScriptLibrary struct {
	input io.WriteCloser
	// exited is closed when every line of the process has been handled.
	exited chan struct{}
}

func openTypeScriptLibrary(user *libraryUser) (library, error) {
	command := exec.Command(user.TypeScriptCommand[0], user.TypeScriptCommand[1:]...)
	options, encodeErr := json.Marshal(map[string]any{
		"urls": user.seedURLs, "documentId": user.document, "clientId": user.clientID, "readOnly": user.isViewer, "tokenFile": user.TokenFile, "subject": user.subject,
	})
	command.Args, command.Stderr = append(command.Args, string(options)), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(encodeErr, inputErr, outputErr, command.Start()); err != nil {
		return nil, err
	}
	l := typeScriptLibrary{input, make(chan struct{})}
	go func() {
		defer close(l.exited)
		if err := errors.Join(user.handleDriverOutput(output), command.Wait()); err != nil {
			user.handleError(err)
		}
	}()
	return l, nil
}

func (u *libraryUser) handleDriverOutput(output io.Reader) error {
	for decoder := json.NewDecoder(output); decoder.More(); {
		var event history.Event
		if err := decoder.Decode(&event); err != nil {
			return err
		}
		switch event.Kind {
		case history.Open:
			u.handleOpen(event.Response)
		case history.Delivery:
			u.handlePage(event.Response)
		case history.Append:
			u.handleAck(event.ClientSeq, event.Response)
		default:
			u.handleError(errors.New(event.Error.Detail))
		}
	}
	return nil
}

func (l typeScriptLibrary) submitEdit(data []byte) error {
	_, err := io.WriteString(l.input, base64.StdEncoding.EncodeToString(data)+"\n")
	return err
}

func (l typeScriptLibrary) closeSession() {
	_ = l.input.Close()
	<-l.exited
}
