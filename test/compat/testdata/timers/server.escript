#!/usr/bin/env escript
-mode(compile).

main(_) ->
    Counts = counters:new(2, []),
    spawn(fun() -> timer:send_interval(50000, tick), count(Counts, 1) end),
    spawn(fun() -> timer:send_interval(1000, tick), count(Counts, 2) end),
    {ok, Listener} = gen_tcp:listen(list_to_integer(os:getenv("PORT")), [{active, false}]),
    serve(Listener, Counts).

count(Counts, Which) ->
    receive tick -> counters:add(Counts, Which, 1) end,
    count(Counts, Which).

serve(Listener, Counts) ->
    {ok, Client} = gen_tcp:accept(Listener),
    _ = gen_tcp:recv(Client, 0),
    Told = [erlang:monotonic_time(second), counters:get(Counts, 1), counters:get(Counts, 2)],
    _ = gen_tcp:send(Client, io_lib:format("HTTP/1.0 200 OK\r\n\r\n~b ~b ~b", Told)),
    ok = gen_tcp:close(Client),
    serve(Listener, Counts).
