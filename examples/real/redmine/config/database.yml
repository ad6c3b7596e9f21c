production:
  adapter: postgresql
  url: <%= ENV["DATABASE_URL"] %>
