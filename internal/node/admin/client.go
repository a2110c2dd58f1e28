package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/bivane/fabric/client/protocol"
)

const maxProblemBytes = 64 << 10

// Client calls the admin port of one node.
type Client struct {
	URL, Token string
	// HTTP defaults to http.DefaultClient.
	HTTP *http.Client
}

// Error is a node's refusal of a request.
type Error struct {
	Status int    `json:"status"`
	Code   string `json:"code"`
	Detail string `json:"detail"`
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (HTTP %d)", cmp.Or(e.Detail, http.StatusText(e.Status)), e.Status)
}

// Call sends body as JSON and decodes the reply into result. Either may be nil.
func (c Client) Call(ctx context.Context, method, path string, body, result any) error {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return err
		}
	}
	response, err := c.sendRequest(ctx, method, path, &encoded)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if result == nil {
		_, err := io.Copy(io.Discard, response.Body)
		return err
	}
	return json.NewDecoder(response.Body).Decode(result)
}

func readRefusal(response *http.Response) *Error {
	refusal := &Error{Status: response.StatusCode}
	if body, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemBytes)); len(body) > 0 && json.Unmarshal(body, refusal) != nil {
		refusal.Detail = fmt.Sprintf("%.200q", bytes.TrimSpace(body))
	}
	if refusal.Code == protocol.CodeUnknownEndpoint {
		refusal.Detail += "; this is a node's client port, not its admin port"
	}
	return refusal
}

// sendRequest returns a successful response, whose body the caller closes.
func (c Client) sendRequest(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, body)
	if err != nil {
		return nil, err
	}
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	response, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		return nil, readRefusal(response)
	}
	return response, nil
}
