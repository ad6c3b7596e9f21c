import { revalidatePath } from 'next/cache';

export const dynamic = 'force-dynamic';

export function GET() {
  revalidatePath('/news');
  return new Response('ok');
}
