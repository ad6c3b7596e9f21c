package login

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"tidewell/internal/duplex"
)

// Redis returns what the server is to read, once the caller has given the password with AUTH or HELLO.
func Redis(conn net.Conn, password string) (none duplex.Stream, _ error) {
	c := newCaller(conn)
	for {
		words, err := c.readCommand()
		if err != nil {
			return none, err
		}
		at := slices.IndexFunc(words, func(word string) bool { return strings.EqualFold(word, "AUTH") })
		isHello := at >= 2 && at+2 < len(words) && strings.EqualFold(words[0], "HELLO")
		switch {
		case at == 0 && len(words) > 1 && matches(words[len(words)-1], password):
			c.say([]byte("+OK\r\n"))
			return c.admit(nil), nil
		case isHello && matches(words[at+2], password):
			return c.admit(encodeCommand(slices.Delete(words, at, at+3))), nil
		case at == 0 || isHello:
			c.say([]byte("-WRONGPASS " + advice + "\r\n"))
		case len(words) > 0:
			c.say([]byte("-NOAUTH " + advice + "\r\n"))
		}
	}
}

// readCommand reads an array of strings, or a line of words.
func (c caller) readCommand() (words []string, _ error) {
	if first, _ := c.Peek(1); string(first) != "*" {
		line, err := c.ReadString('\n')
		return strings.Fields(line), err
	}
	count, err := c.readNumber("*")
	for err == nil && len(words) < count {
		var word string
		word, err = c.readWord()
		words = append(words, word)
	}
	return words, err
}

func (c caller) readWord() (string, error) {
	length, err := c.readNumber("$")
	if err != nil {
		return "", err
	}
	word, err := c.take(length)
	if err == nil {
		_, err = c.Discard(len("\r\n"))
	}
	return string(word), err
}

func (c caller) readNumber(mark string) (int, error) {
	line, err := c.ReadString('\n')
	digits, marked := strings.CutPrefix(strings.TrimSpace(line), mark)
	if err != nil || !marked {
		return 0, cmp.Or(err, errMalformed)
	}
	return strconv.Atoi(digits)
}

func encodeCommand(words []string) []byte {
	command := fmt.Appendf(nil, "*%d\r\n", len(words))
	for _, word := range words {
		command = fmt.Appendf(command, "$%d\r\n%s\r\n", len(word), word)
	}
	return command
}
