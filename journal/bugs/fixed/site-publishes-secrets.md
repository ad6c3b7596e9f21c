# A static site serves its file of variables, or the source of a server beside its pages.

Status: fixed. Rank B.

**Found by** a tester, a model. After `deploy --env-file prod.env`, `/prod.env` answered with the secrets. By reading, `index.html` beside `contact.php` or a Node server with no packages was taken for a site,
and a URL that ended in `#..`, or in the name of a link, deployed a folder of the client's.

**Cause.** Only names with a leading dot were hidden, only a few files marked a server, and the folder was joined to the clone's path unchecked.

**Fix.** A site's upload leaves out the file of variables and `*.env`. More files mark a server, and the refusal names the line that publishes the folder anyway. The folder must lie within the clone.

**Tests.** `TestBuilds/site`, `TestBuilds/node`, `TestProjectsAreToldApartHoweverTheyWereSaved`.
