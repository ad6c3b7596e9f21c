package requests

import "strings"

// cutMark follows a text that was too long, and hiddenMark the start of one that may be a secret.
const cutMark, hiddenMark = "...", "***"

// The bytes that stand for themselves. Any other is written as in a URL.
var plainInWord, plainInPhrase = printableBut(" %?#"), printableBut("")

func printableBut(escaped string) (plain [256]bool) {
	for c := byte(' '); c <= '~'; c++ {
		plain[c] = strings.IndexByte(escaped, c) < 0
	}
	return plain
}

func isPlain(text string) bool {
	for i := range len(text) {
		if !plainInPhrase[text[i]] {
			return false
		}
	}
	return true
}

func appendText(b []byte, text string, mostBytes int, plain *[256]bool) []byte {
	const digits = "0123456789ABCDEF"
	kept, from := text[:min(len(text), mostBytes)], 0
	for i := range len(kept) {
		if c := kept[i]; !plain[c] {
			b, from = append(append(b, kept[from:i]...), '%', digits[c>>4], digits[c&15]), i+1
		}
	}
	if b = append(b, kept[from:]...); len(kept) < len(text) {
		b = append(b, cutMark...)
	}
	return b
}

// ShowRoute returns a method and a decoded path, with a space between them, as a line has them.
func ShowRoute(route string) string {
	method, path, _ := strings.Cut(route, " ")
	return string(appendPath(append(appendText(nil, method, maxWordBytes, &plainInWord), ' '), path))
}

// appendPath leaves out parameters, such as ;jsessionid=, and all but the start of each step that looks random.
func appendPath(b []byte, path string) []byte {
	const shownBytes = 4
	for room := maxPathBytes; path != ""; {
		end := strings.IndexByte(path, '/') + 1
		if end == 0 {
			end = len(path)
		}
		step, isLast := strings.TrimSuffix(path[:end], "/"), path[end-1] != '/'
		shown, _, _ := strings.Cut(step, ";")
		if looksRandom(shown) {
			shown = shown[:shownBytes]
		}
		if b = appendText(b, shown, room, &plainInWord); len(shown) > room {
			break
		} else if len(shown) < len(step) {
			b, room = append(b, hiddenMark...), room-len(hiddenMark)
		}
		if !isLast {
			b = append(b, '/')
		}
		if path, room = path[end:], room-len(shown)-1; room <= 0 && path != "" {
			return append(b, cutMark...)
		}
	}
	return b
}

// looksRandom tells tokens from words by how often small letters give way to capitals, and letters and digits to each other.
func looksRandom(step string) bool {
	const leastBytes, leastChanges = 16, 4
	if len(step) < leastBytes {
		return false
	}
	isDigit := func(c byte) bool { return '0' <= c && c <= '9' }
	isSmall := func(c byte) bool { return 'a' <= c && c <= 'z' }
	isLetter := func(c byte) bool { return isSmall(c | 0x20) }
	changes := 0
	for i := 1; i < len(step) && changes < leastChanges; i++ {
		if a, b := step[i-1], step[i]; isDigit(a) && isLetter(b) || isLetter(a) && isDigit(b) || isSmall(a) && isLetter(b) && !isSmall(b) {
			changes++
		}
	}
	return changes == leastChanges
}
