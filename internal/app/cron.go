package app

import (
	"regexp"
	"strconv"
	"strings"
)

// lateSunday matches a weekday or a range that ends at Sunday as the seventh day.
var lateSunday = regexp.MustCompile(`^(?:([1-7]|(?i:mon|tue|wed|thu|fri|sat))-(?:7|(?i:sun))|(0)-7|(7))(?:/([1-7]))?$`)

// WithSundayAsZero rewrites a schedule for the parser of any release, which knows Sunday only as 0.
func WithSundayAsZero(schedule string) string {
	fields := strings.Fields(schedule)
	if len(fields) != 5 {
		return schedule
	}
	items, changed := strings.Split(fields[4], ","), false
	for i, item := range items {
		match := lateSunday.FindStringSubmatch(item)
		if match == nil {
			continue
		}
		first, step := weekday(match[1]+match[2]+match[3]), 1
		if match[4] != "" {
			step = int(match[4][0] - '0')
		}
		var days []string
		for day := first; day <= 7; day += step {
			days = append(days, strconv.Itoa(day%7))
		}
		items[i], changed = strings.Join(days, ","), true
	}
	if !changed {
		return schedule
	}
	return strings.Join(fields[:4], " ") + " " + strings.Join(items, ",")
}

func weekday(name string) int {
	if number, err := strconv.Atoi(name); err == nil {
		return number
	}
	return strings.Index("sunmontuewedthufrisat", strings.ToLower(name)) / 3
}
