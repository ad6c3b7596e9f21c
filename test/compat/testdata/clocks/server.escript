#!/usr/bin/env escript
main(_) ->
    {ok, Listener} = gen_tcp:listen(list_to_integer(os:getenv("PORT")), [{active, false}]),
    serve(Listener).

serve(Listener) ->
    {ok, Client} = gen_tcp:accept(Listener),
    _ = gen_tcp:recv(Client, 0),
    _ = gen_tcp:send(Client, ["HTTP/1.0 200 OK\r\n\r\n", integer_to_list(erlang:system_time(millisecond))]),
    ok = gen_tcp:close(Client),
    serve(Listener).
