<?php
// PHP keeps nothing between requests but its connection, so the boot's mark is a file.
declare(strict_types=1);

$db = pg_pconnect(getenv('DATABASE_URL'));
$row = array_map('intval', pg_fetch_assoc(pg_query($db, getenv('VISIT'))));
header('Content-Type: application/json');
echo json_encode($row + [
    'boot' => file_get_contents('/tmp/boot'),
    'worker' => getmypid(),
    'now' => (int) (microtime(true) * 1000),
    'token' => bin2hex(random_bytes(16)),
]);
